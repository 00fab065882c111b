# Names that are not UTF-8 collided

**Found.** By an independent test of the clients. `drop-table` of one Latin-1 name dropped the table with
another.

**Cause.** The C++ client replaced invalid bytes by U+FFFD when it serialized a request.

**Fix.** An action with such bytes is invalid. Every command sends one with its table and session names first.

**Cost.** A table that was created under such a name must now be named with U+FFFD, as `list-tables` prints
it.

**Test.** `test_names_that_are_not_utf8_are_invalid`.
