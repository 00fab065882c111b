# A batch whose large rows lay in one key range filled that range's disks

- **Found by** an independent test of the admission by disk space.
- **Symptom.** On 8 nodes with 100 MiB disks, a batch of 2,040 rows of 50 KB in one key range, among 102,000 small rows with random keys,
  was acknowledged. The range's two replicas fell below 1 MiB free while the others had 60 MiB. No further round closed, and a lookup in
  another table had no result after 100 s.
- **Cause.** A segment's key samples were drawn by row rank, and the coordinator gives each sample the same share of the batch's bytes. So
  the range was charged with 2% of the bytes instead of 97%.
- **The same kind, found by reading.** The gateway gave the samples of all segments one weight, whatever their sizes and sample counts. It also thinned
  those of a large batch with a stride that is a power of two, which selects the same part of the keys from every sorted segment.
- **Fix.** Samples are drawn by byte offset. `SampleReservoir` keeps a weight with each, thins them by random choice in proportion to it,
  and returns samples of equal weight. Placement and the detection of hot ranges use the same samples.
- **Cost.** One more pass over the entry headers of each segment; not measured. No format or protocol has changed.
- **Tests.** `test_large_rows_in_one_range_do_not_stop_other_tables`, `SegmentTest.SamplesFollowTheBytesOfLargeEntries`, `SampleReservoirTest`.
