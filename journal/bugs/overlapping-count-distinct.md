# A count_distinct of 100 values was refused if two long ranges overlapped

- **Found by** an independent test of the results.
- **Symptom.** Two overlapping ranges of 4 million records exceeded the gateway's memory for partial aggregates. Each alone succeeded.
- **Cause.** A node listed a window's distinct values by a scan of its rows, and allowed about one scan of its buffer. Further windows got every row's cell.
- **Fix.** If the buffer has fewer distinct values than the window has rows, the node scans their counters instead, and only that counts toward the allowance.
- **Cost.** 4 bytes per distinct value of a buffer.
- **Test.** `test_aggregates_of_long_ranges_fit_the_gateway`.
