# Overlapping range deletions blocked the nodes

- **Found by** two independent tests, of the tree and at the limits.
- **Symptom.** After 20,000 nested `delete_range` rows, a query had no result in 120 s. After 3,000 `expire` rows, the nodes were declared down 19 to 28 times.
- **Cause.** The tombstones were kept in layers of disjoint ranges, and adding one visited every layer. Each pass, scan and merge added all tombstones of its keys again
  to a new set, on the event loop, and each installation of a merge removed and added them, and wrote them to the manifest twice. A reader also compared a key with each
  active `expire` in turn, and the scheduler copied all of them for each leaf-parent.
- **Fix.** See [the design](../range-tombstone-index.md).
- **Cost.** `tree-manifest` has version 5.
- **Tests.** `OverlappingTombstonesTest`, `RangeTombstonesTest.MatchesAModelAfterRandomEdits`, `TombstoneMatcherTest`. The query above now takes 0.1 s, and in the
  second case no node is declared down, and the longest lookup of another table takes 0.2 s (one run each, on 4 shared cores at a load average above 100).
- **Left.** A row takes memory once for each of a node's key ranges that it touches, so a cluster of several nodes refuses `expire` rows well before 20,000
  (`test_nodes_with_many_key_ranges_take_15000_expire_rows`). One tombstone over the hull of those ranges was considered, but every start and every move drops the keys between them,
  which would cut it again without any admission. The parts would have to share one list of ranges in the tree, the readers and the manifest.
