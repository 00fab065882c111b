# Concurrent lists of tables took a gateway above its memory

- **Found by** an independent test of requests at their limits.
- **Symptom.** 100 `list_tables` calls for 1,000 tables took a gateway of 256 MiB to 610 MiB. A read-only token sufficed.
- **Cause.** Requests, results and exports reserved their memory, but the replies of actions and `ListFlights` did not.
- **Fix.** Every reply that grows with a schema or with the cluster first reserves twice its size, as the gateway's view estimates it. The same run peaks at 88 MiB.
- **Cost.** One more exchange between the gateway's two event loops for such a call. At 1,000 nodes, a gateway of 256 MiB serves one or two `status` calls at a time.
- **Test.** `test_concurrent_lists_of_wide_tables_stay_within_memory`.
