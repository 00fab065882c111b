# One full disk refused every lookup without a spare host

**Symptom.** With two hosts and two copies, another program filled one disk. Every batch of lookups was refused, and so was `create-table` while that node was `joining`.

**Cause.** Query segments are logged on `replication_factor` hosts like updates, so that a result can still be computed after the loss of one. New tables took only nodes that are up.

| Option | Assessment |
|---|---|
| Commit queries with one copy less | Any size works, but the loss of one machine then loses an acknowledged batch, against promise 1 |
| A preallocated log file for queries | It needs the reuse of files in place, a new log format, and has a size limit too |
| **One copy in the full node's memory** | Chosen. It survives the loss of any one machine, and changes no stored format |

**Fix.** Once every node on the remaining hosts has refused a query segment for lack of space, the gateway lets one copy stay in memory. All other copies, and at least one, are synced.
The holder pins it in its segment cache and counts it as missing, so `status` shows it, and the existing repair writes it when space returns. From control version 4 on, a joining
node with a complete replica can take a replica of a new table, because it is known to have a checkpoint. Giving it a backfill instead would leave the table's first updates with one complete replica.

**Limits.** Pinned segments take at most the segment cache, and further queries are refused until results are confirmed. A restart of the full node leaves such a segment with one copy less until it has space.
The log [is not truncated](node-without-checkpoints-stops-commits.md) meanwhile. From reading the code: a copy in memory leaves no log position for the [term fence](../term-fence.md). If the control store
is rolled back, the full node restarts, the other holders stay down, and further hosts can take segments, the sequence number of a batch without updates can be issued again.

**Tests.** `FullDiskWithoutSpareTest`, and `test_one_of_two_full_disks_refuses_no_lookup_or_table_command`.
