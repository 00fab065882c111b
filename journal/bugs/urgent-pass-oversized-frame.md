# A small batch of overlapping ranges with a filter never completed

- **Found by** independent tests of the clients, the results and the limits.
- **Symptom.** 100 or more overlapping ranges, read with a filter, `descending` or a limit with aggregates, got no result and no error. Nodes logged
  `dropped an oversized frame` every 10 s, and reached 264 to 452 MiB of 256.
- **Cause.** An urgent pass appended the rows of all its windows to one string, which became one payload. The transport dropped it, and the outbox took
  the timeout for an unreachable gateway.
- **Fix.** The pass returns its rows in the join's chunks, and waits for space between them. It leaves the remaining windows to the sweep if its stream is
  suspended, or after 1 s if another urgent request waits. `Rpc` answers a request or response beyond a frame with `Invalid` at once, and a gateway
  ends a stream whose payload it cannot decode.
- **Rejected.** Counting such ranges toward the 8 of a pass would read a hot merchant once per 8 windows. Leaving every pass of more than one chunk to the
  sweep would delay results of 1 to 16 MiB by a whole sweep under a flood.
- **Cost.** Another urgent request can wait 1 s behind such a pass.
- **Tests.** `TreeUrgentOutputTest`, `RpcTest.OversizedRequestOrResponseFailsAtOnce` and `test_overlapping_descending_ranges_return_all_rows`.
