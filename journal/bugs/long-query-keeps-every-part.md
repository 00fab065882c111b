# One long aggregate was refused although its result was small

- **Found by** an independent test of requests at their limits.
- **Symptom.** `count_distinct` of 50,000 values in 10 million records, or one `max` of 300 values of 1 MB, exceeded the gateway's memory for partial aggregates.
- **Cause.** Nodes send a long range in parts. The gateway kept each part's distinct set and extreme, and combined them only at the end. Only the records of a range with a limit were trimmed.
- **Fix.** The trimming that precedes an eviction covers all three. It merges the sets that no other query shares.
- **Cost.** None while the memory suffices. A batch with several such ranges can still take several passes.
- **Tests.** `PartialCombinerTest.RepeatedCellsOfOneQueryTakeNoMemory` and `test_maximum_of_many_large_values_fits_the_gateway`.
