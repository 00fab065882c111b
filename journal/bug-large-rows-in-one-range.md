# A batch whose large rows lie in one key range fills that range's disks

- **Found by** an independent test of the admission by disk space.
- **Symptom.** On 8 nodes with 100 MiB disks, a batch of 2,040 rows of 50 KB in one key range, among 102,000 small rows with random keys,
  is acknowledged. The range's two replicas fall below 1 MiB free while the others have 60 MiB. No further round closes, and a lookup in
  another table had no result after 100 s. With the large rows spread over all keys, lookups are answered at once.
- **Cause.** A segment's key samples are drawn by row rank, and `GetKeySamples` gives each the same weight. So
  `DiskAdmission::EstimateShares` charges the range with 2% of the bytes instead of 97%, and no hot range is scattered before the
  commit. A node that cannot store a committed part then blocks the round.
- **Fix.** Open; none was attempted. The samples should be drawn by byte offset.
- **Test.** `tests/cluster/test_known_issues_admission.py`, expected to fail.
