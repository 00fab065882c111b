# One batch of `expire` rows on a striped table exceeds the memory (open)

- **Found by** an independent test of the fixes of the tree.
- **Symptom.** With 80 stripings and 552 shards on 6 nodes, one batch of 1,000 `expire` rows took a node to 174 and 225 MiB in two runs with `--memory 128MiB`, and the next such row was
  refused. One row took it to 57 MiB. In 0.7.0 [all nodes count as down](overlapping-range-deletions.md) instead.
- **Cause.** `TombstoneAdmission` admits up to 1,000 rows beyond the nodes' reports, but `ResolveRangeTombstones` stores one tombstone for each row and stored key range of the node.
- **Considered, and not built.**
  - Refusing a batch by its rows times the key ranges: it would refuse a valid batch forever, and the coordinator knows only the number of rows, not their keys.
  - One tombstone over the hull of a node's ranges: every start and move drops the keys between them, which cuts it again.
  - Keeping only the highest bound of a batch's `expire` rows: wrong for the queries and updates between them.
  - One list of ranges that the parts of a tombstone share. This removes the cause, but changes the tree, its readers and the manifest, which was too much to test in the time left.
- **Test.** The expected failure `test_nodes_with_many_key_ranges_take_15000_expire_rows` has the same cause. It shows the early refusal, and does not measure the memory.
