# A node's real directory was refused after a start on a small file system

**Found by** an independent test of the recovery.

**Symptom.** A node started without its mount, and its refill was suspended for lack of space. The other
copy was then lost. The real directory returned with every batch, but was refused as outdated for good.
If the node had instead been stopped until a repair began, it was admitted, but not for the shards in repair.

**Cause.** The log was kept for a former directory only while a backfill *ran*, and while inserts had
room, which they never have beside a suspended one. A repair also replaced incomplete replicas
outright, so their shards no longer listed the node.

**Fix.** A suspended backfill keeps the log too, and a log without updates needs no room. From entry
version 3 on, an incomplete replica of a node with a former directory retires, as a complete one does.
A log that holds updates is still released when disk space is low, so that deletes can free it.

**Cost.** Inserts stay refused until the node's shards are complete elsewhere, and not only until their
moves have begun.

**Tests.** `RepairSpaceTest.DirectoryReturnsAfterItsRefillWasSuspendedAndMovedAway` and
`ReturnedCopyTest.DirectoryCountsForTheShardsWhoseRepairHasBegun`.
