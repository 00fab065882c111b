# Reason codes for errors, not yet applied

Servers and both clients classify some errors by the words of their messages. [error-reasons.patch](error-reasons.patch) replaces that with an
enum, which calls, control outcomes and Flight's details carry, and deletes the C++ client's fallbacks for older gateways. It includes its own
journal entry, with the options.

Its unit tests and 67 cluster tests passed, but it has had no full run. Apply it with `git am -3`, and delete both files.
