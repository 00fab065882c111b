# One batch of `expire` rows on a striped table exceeded the memory

- **Found by** an independent test of the fixes of the tree.
- **Symptom.** With 80 stripings and 552 shards on 6 nodes, one batch of 1,000 `expire` rows took a node to 174 and 225 MiB in two runs with `--memory 128MiB`, and the next such row was
  refused. One row took it to 57 MiB. In 0.7.0 [all nodes count as down](overlapping-range-deletions.md) instead.
- **Cause.** `TombstoneAdmission` admits up to 1,000 rows beyond the nodes' reports, but `ResolveRangeTombstones` stored one tombstone for each row and stored key range of the node.
- **Fix.** A row with several pieces on a node is one tombstone in table keys, with a *mask*: the node's stored keys of that table. Tombstones with equal masks share one, in memory, in
  a reader's copy and in each edit of the manifest. A drop or a merge changes the mask instead of cutting each tombstone.
- **Result.** 6 nodes of 128 MiB with 76 shards and one striping took 6,000 `expire` and 6,000 wide `delete_range` rows with a peak of 81 MiB, and exported the right records after all were killed.
  0.9.0 refused the second batch of 1,000. One run each, on a loaded machine; the table with 80 stripings was not built again.
- **Rejected.**
  - Refusing a batch by its rows times the key ranges: it would refuse a valid batch forever, and the coordinator knows only the number of rows, not their keys.
  - One tombstone over the hull of a node's ranges: every start and move drops the keys between them, which cuts it again. A wide `delete_range` has no hull across stripes either.
  - Keeping only the highest bound of a batch's `expire` rows: wrong for the queries and updates between them.
  - Sharing the ranges only in the tree: one leaf-parent can span all of them, so each reader would expand them again.
- **Regression.** In the first version, the mask of a layout without stripings also had the stripes of the next change, if that was in the same round's directory. The tombstone then deleted
  the copies of later records, which have stamp 0. The simulator's seeds 5005 and 600011 found that, before any release had it. The test is `MaskOmitsTheStripesOfALaterLayout`.
- **Cost.** `tree-manifest` has version 6. While such tombstones exist, a reader searches the mask for each version, and sweeps the wide `delete_range` rows once per stripe. Speed was not measured.
- **Tests.** `test_nodes_with_many_key_ranges_take_15000_expire_rows`, `MemoryDoesNotGrowWithTheRangesOfAMask`, `MasksMatchAModelAfterRandomEdits`, and the seeds of
  `FrozenSnapshotPropertyTest` from 12 on.
