# After one write had hit a quota, all inserts stayed refused

**Found by** an independent test of the storage, which emulated a quota with a small file system that reports 1 GiB more than it has.

**Symptom.** Another file used up a node's quota for a few seconds. Afterwards 187 of 200 MiB were left, but every insert of the cluster was refused for good, beside three hosts with space.
Under a plain load the node was replaced, and then either stayed full without any replica, or was refilled up to its quota again and again. Nothing was lost.

**Cause.** [`QuotaFileSystem`](quota-is-not-noticed.md) knew only two states: no space, and no limit once `--memory` bytes could be allocated. With less than that left, the node refused
inserts, but wrote checkpoints, and so was not replaced. Levelling always saw the whole file system.

**Fix.** The node measures the quota, and reports it as the size of its disk. The reserve, admission and [levelling](levelling-fills-small-disk.md) then treat it as any small disk.

- After a failed write, a binary search with trial allocations finds the remaining bytes. The quota is their sum with the bytes of the tree, the log and the spool.
- One more trial shows whether it has been raised: every second while under a fifth is left, otherwise every minute.
- The limit is forgotten once twice the node's largest usage and `--memory` fit, or half of the file system's free space. A raised quota is thus reached again only after the data has doubled.
- A file system with at most 1 MiB free counts as full, and keeps its size. A full XFS reports 16 KiB.
- A write that fails during a trial is repeated after it.

| Option, not built | Why not |
|---|---|
| Replace a node that reports no space, although it writes checkpoints | It leaves a usable node out, is no help without a spare host, and refills the emptied node |
| Forget the limit after some time | Each refill refuses the cluster's inserts again |

**Measured.** The first script now passes. In two runs of the plain load the node reached its quota once each, and the longest time without a saved insert was 3 s.

**Cost.** Nothing before a write has failed. A trial briefly takes the rest of the quota, so it can fail a write of another process under the same quota. A restart forgets the limit. No real quota was tested.

**A second independent test** found that a brief lack of inodes was measured as a quota of the node's usage, which took most of its data away for a minute. Nothing is measured now while no file can be created.
With equal quotas on all nodes, levelling moved data from the first node that had reached its own into the others', and inserts were once refused for 20 s. That remains: a quota is unknown until it is reached.

**Tests.** `DiskQuotaTest` and `QuotaFileSystemTest`.

## Open: a disk that another program has nearly filled

The same stop needs no quota. In the simulator, with four hosts, inserts were still refused after two minutes if a disk had 2% or 7% free, and if it was completely full until the node
had deleted its log. The node writes checkpoints, so it is not replaced, and shares [follow the sizes](levelling-fills-small-disk.md) of the disks.

No fix was built. It needs two changes: shares that follow the space that other programs leave, and the replacement of a node whose reserve does not fit, since one replica on it
stops inserts. Both would also start moves when all disks are nearly full. `DiskThatAnotherProgramHasNearlyFilledDoesNotStopInserts` is the expected failure.
