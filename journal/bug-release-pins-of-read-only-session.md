# `release-pins --session` does not find the session of a read-only token

**Found by** an independent test of the operator's procedures.

**Symptom.** The command exits with 0 and the pin stays. `list-pins` shows the session as `read-only:<SHA-256>`.

**Cause.** `GetStoredSessionName` hashes the names of the token and the session. The `release_pins` action
passes its `session` field on unchanged.

**Still open.** No fix has been attempted.
