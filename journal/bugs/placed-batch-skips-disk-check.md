# A batch that had waited for a placement skipped the check of each disk

- **Found by** an independent test of the commit path.
- **Symptom.** On 12 nodes with 48 MiB each, an atomic batch appended 70 MB to one shard and had the first rows of an index table. It was acknowledged,
  filled both replicas' disks, and stopped the results of every table.
- **Cause.** A batch got no shares if any of its tables waited for a placement, and a batch without shares was admitted. The placement spreads only
  the new table. A table's first large batch was not checked either, even if no placement could spread it.
- **Fix.** The shares are estimated when the wait ends, from the directory that has the placement.
- **The same mistake elsewhere.**
  - A batch that arrived while the disks were ample got no estimate, and a gateway dropped the samples of a deferred one. If the disks were no longer ample at its admission,
    it counted in full for every node. Every batch now keeps its samples until it is estimated.
  - An insert that exceeded a disk alone was refused only if its node had no unflushed bytes, and so waited forever beside steady inserts. It is now refused
    once the node has flushed what was committed before it began to wait.
  - `TombstoneAdmission` kept the stamps of an earlier term, which a recovery can lower. It is now reset with the term.
- **Cost.** One more directory lookup per key sample while the disks are ample, and a deferred batch sends its samples again every 5 s. Not measured apart.
- **Left.** An insert that fits alone, but not beside the inserts of one flush interval, waits until those pause.
- **Tests.** `DiskSpaceTest.BatchThatExceedsOneDiskIsRefusedAfterItHasWaitedForAPlacement`, `DiskAdmissionTest.OversizedInsertIsRefusedBesideSteadyInserts`
  and `TombstoneAdmissionTest`.
