# `release-pins --session` does not find the session of a read-only token

**Found by** an independent test of the operator's procedures.

**Symptom.** The command exits with 0 and the pin stays. `list-pins` shows the session as `read-only:<SHA-256>`.

**Cause.** `GetStoredSessionName` hashes the names of the token and the session. The `release_pins` action
passes its `session` field on unchanged.

**Fix.** The gateway releases the name itself, and its hash for each read-only token that it accepts. A revoked token's session needs the text from `list-pins`.

**Cost.** One control log entry for each read-only token. Sessions of one name under different tokens are released together.

**Test.** `test_pins_of_a_read_only_session_are_released_by_name`.

**Second fix.** A test of that fix found that the command timed out with 5,000 tokens, because it waited for each entry in turn. The gateway now sends 64
at a time, which took 1.2 s. `test_pins_of_a_session_are_released_among_thousands_of_tokens` shows it.
