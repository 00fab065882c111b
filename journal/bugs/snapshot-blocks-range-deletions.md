# One table's snapshot made every table refuse range deletions

- **Found by** two independent tests, of the tree and at the limits.
- **Symptom.** After 28,000 `delete_range` rows on a table with a named snapshot, an `expire` of another table was refused until the snapshot was dropped.
- **Cause.** Only the bytes of extents counted as a reason to freeze a snapshot. So the horizon never passed the tombstones, and they kept the memory that all tables share.
- **Fix.** Once the tombstones take half of their memory, a pin with one in its gap is frozen, whatever its size.
- **Cost.** Such a snapshot may come to take as much disk space as its table.
- **Left.** A snapshot is not frozen if it would not fit above the disk reserve, or if its keys already have 8. The refusal then lasted until a pin ended, so [a later fix](pins-keep-range-deletions.md) replaced this one.
- **Tests.** `test_memory_of_range_deletions_returns_beside_an_export`, and the end of `OverlappingTombstonesTest`. `test_range_deletions_are_refused_until_their_memory_returns`
  had relied on the bug, and now holds the memory through a `--history-retention` of 40 s, which expires by itself. Its first replacement called `purge`, which a review found weaker; that
  one is now `test_purge_returns_the_memory_of_range_deletions`.
- **Regression.** The fix let [frozen snapshots exceed the memory](frozen-tombstones-exceed-memory.md).
