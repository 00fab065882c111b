# One full disk stopped the results of every table

**Found by** an independent test of recorded histories, on three nodes with two copies.

**Symptom.** Another program filled one node's disk. After a large batch of ranges, or after damage to that node's blocks, lookups got no result until
space was freed. Beside one paused reader they took 50 s. The node stayed `up`, so the other replicas did not take over.

**Cause.** A node left the `up` state only if it fell behind in applying rounds. Inserts are refused while a disk is full, so it applied every round. But
its answers can need a write in four places:

1. `StreamThrottle::KeepQueries` spools suspended queries, and no rows leave the sweep meanwhile.
2. The sweep waits for a spill of the queries that it has returned to the buffer.
3. The outbox spools the rows of a paused reader.
4. `DamageRepairer` writes a checkpoint before it reports damage.

**Fix.** A node reports `result_stall` once one of these waits has lasted 5 s. If its disk is full, and each of its shards has an undamaged replica that is up
on a disk that is not, the coordinator makes it `joining`, as it does for a slow disk. That repeats its open queries on those replicas. A full outbox counts only
while two or more streams wait. A long sweep is none of these waits, and a disk at its reserve is not full: that means at most 4% free, and at most `--memory`.

The node stays `joining` until its disk has space, because each return and stall would repeat all its queries. It returns earlier if a shard has no other
replica, or if it is no longer stalled and another replica's disk is full.

**Not chosen.** A timeout on the answered round cannot tell a stall from a long sweep. Keeping the queries and rows in memory would exceed `--memory`.

**Cost.** Results wait 5 s, and the queries are then answered again. The report has a new field, which older coordinators ignore.

**Open.** If the node has the last running replica of some keys, or their other replicas' disks are full too, results wait until the keys have been
[copied to a disk with space](node-without-checkpoints-stops-commits.md), or else for space.

**An attempt for that case.** In `QueriesAreAnsweredWhileAllDisksAreFull`, ranges without memory return to the buffer with the long key that they have reached, which causes the second wait. A build returned them
with their own keys instead. With 3 full disks, 10 such ranges were answered before and after, and 20, 45, 450, 2,000 and 10,000 by neither build in 120 s. At 20 and 45, the second wait was gone, but the stream was then suspended
and reached the first one. So each wait needs its own way to do without the disk. The general one is to discard the stream's queries and rows, and to repeat them when space returns. That would free the other streams, but not answer this one, and was not built.

**Tests.** `FullDiskResultsTest` has one test for each wait, which fails without the report of that wait, and the expected failure
`QueriesAreAnsweredWhileAllDisksAreFull`. `FullDiskExclusionTest` has the coordinator's conditions.
