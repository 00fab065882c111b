# A read-only token could subscribe on another token's result stream

- **Found by** an independent test of the guards and limits.
- **Symptom:** repeating `subscribe` with a writer's stream id kept the writer's result from completing.
- **Cause:** the action ignored its caller, and stream ids are consecutive.
- **Fix:** a read-only token is denied every stream but its own.
- **Cost:** none.
- **Test:** `test_read_only_token_subscribes_only_on_its_own_streams`.
