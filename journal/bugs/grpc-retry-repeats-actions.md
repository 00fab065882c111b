# A gRPC `retryPolicy` dropped a table twice

- **Found by** reading, after `grpc-retry-applies-twice.md`, and confirmed by its test.
- **Symptom.** The reply to a plain Flight client's `drop_table` was lost. Another client created the table again, and
  gRPC's retry dropped that one, with its rows.
- **Cause.** Without `revision`, the gateway takes each attempt for a new request.
- **Fix.** A retry of an action that takes a `revision` and has none gets `unknown:`.
- **Cost.** That includes a retry after a failed connection or a refusal. With `revision`, every retry works.
- **Test.** `test_repeated_drop_keeps_the_next_table_of_that_name` in `test_grpc_retry.py`.
