# Filtered streams of large records took a node above its memory

- **Found by** an independent test of requests at their limits.
- **Symptom.** 300 streams with a filter read records of 1 MB, and a node of 256 MiB reached 326 MiB.
- **Cause.** Every stream copied the record before the join compared its memory, and kept that capacity afterwards.
- **Fix.** The join writes results between two streams' copies, so each stream tracks its own last version. A cut frees the buffer, and the streams share one scratch string. The same run peaks at 93 MiB.
- **Cost.** A buffer grows again after each cut; not measured.
- **Test.** `test_filtered_streams_of_large_records_stay_within_memory`.
