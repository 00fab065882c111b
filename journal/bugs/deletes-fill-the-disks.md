# Deleting records from a nearly full cluster filled its disks for good

**Found by** independent tests of the storage core and of the guards.

**How it showed.** With disks 75% to 88% full, a job deleted half of the records, which is the documented remedy. Both disks reached
0 bytes, and no table got a result again, also after a restart and after `drop-table`.

**Cause.** Only inserts were checked against the free space. A delete takes space in the log and as a tombstone, and frees its record only
through a flush and a merge, which both write first.

**Fix.** A holder admits a segment of deletes only if it fits twice, with the earlier ones that are not flushed, and if as much space stays
free as unmerged tombstones have taken, up to a third of the reserve. The gateway waits up to 60 s for that. Large query segments follow
the same rule. An idle tree that is short of space merges tombstones at any ratio.

**What failed.** The first version refused deletes below a fixed five eighths of the reserve. In the simulator, merges after the last insert
left a disk just below that, so every delete was refused for ever. The limit must be relative to what the deletes themselves have taken.

**Cost.** On a nearly full disk, deletes advance in steps of about 35 s, at first by a third of the reserve, and a batch that cannot fit is refused.
An idle tree above 80% of its disk writes more. Other clusters pay one map entry and one `statvfs` per segment. Not measured.

**Left.** See [unequal disks](deletes-fill-smaller-disks.md) and [a disk at 0 bytes](full-disk-cannot-free-space.md).

**Test.** `DiskSpaceTest.DeletesWaitForTheSpaceThatEarlierOnesFree`.
