# A count_distinct within its limit exceeded a gateway's memory, and silenced its stream

- **Found by** an independent test of the results.
- **Symptom.** 2 million distinct values took a gateway of 256 MiB to 372 MiB. With 1,000 overlapping ranges, the stream had no message for 7 to 12 s.
- **Cause.** The combiner counted the cells as they arrived, 11 bytes each. It then decoded them into 33 bytes, and copied them into a hash map of strings.
  The stream waited for that work.
- **Fix.** The count slides over the cells in place, with one offset per 8 rows, and its hash table points at them. If the table outgrows the memory that the
  cells take, the count restarts with twice as many passes, each for a part of the hash values. A timer queues heartbeats meanwhile.
- **Rejected.** Charging the old structures to the budget would have lowered the documented limit about tenfold.
- **Cost.** Several passes over the cells if all are distinct. For 2 million values, the gateway's CPU time rose from 0.48–0.53 s to 1.09–1.16 s, and for 100 random
  windows over them from 2.2–2.5 s to 3.2–3.4 s: three alternating runs on three cores, at a load average of 100. The peaks of the two cases above are now 82 and 117 MiB.
- **Tests.** `DistinctCellsTest` and `test_aggregates_of_long_ranges_fit_the_gateway`.
