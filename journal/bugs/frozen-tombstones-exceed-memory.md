# Frozen snapshots kept range tombstones in memory without a limit

- **Found by** an independent test of the fixes of the tree, before any release had it.
- **Symptom.** Each table with 8 snapshots and 15,070 `delete_range` rows took 16 MiB more. After 16 tables, a node had 309 MiB with `--memory 256MiB`.
- **Cause.** [A pin is frozen to free the tombstones' memory](snapshot-blocks-range-deletions.md), but a frozen snapshot copies all earlier tombstones. The limit counted only those
  of the leaves, and nothing removed the copies while the pin lasted.
- **Fix.** The copies count toward the limit, above which batches are refused. From half of it on, the snapshot compactor rewrites the keys that have one, which applies and removes it.
  While the copies alone take half of the limit, no further snapshot with tombstones is frozen, since one evaluation could otherwise make 8 copies for each table.
- **Rejected.** Only counting them: the refusal would again last until a snapshot is dropped. Sharing them: that saves the factor of 8, but each table would still keep its own.
- **Cost.** Such a snapshot is rewritten once, at one leaf-parent per tick and only while no merge or repair runs. A refusal can last until then.
- **Tests.** `FrozenTombstonesTest`. The case above now peaks at 82 MiB after 20 tables (one run, on a loaded machine). The expected failure
  `test_memory_of_range_deletions_returns_beside_ten_exports` then passed once, presumably because two of its pins shared a frozen snapshot. It now has 10,000 rows
  after each pin, and was refused after the ninth in 3 of 3 runs.
