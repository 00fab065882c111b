# A backfill stored a whole record for each update

- **Found by** two independent tests, of the tree and at the limits.
- **Symptom.** With a snapshot and 2 million updates, the repair of a table of 31 MiB copied 3 GiB, filled disks of 600 MiB and never ended.
- **Cause.** A history scan returned each patch as the record that it produces. That made every version independent of the older ones, which arrive later.
- **Fix.** The target names the lowest stamp that it must serve. The source sends the patches from there on as they are stored, and of the older versions only the newest, as a
  record. The target's horizon stands still for the keys that it is copying, or a merge would purge a patch whose record has not arrived. The target no longer filters the
  versions itself. A patch of fixed-width columns is now applied in place, so reading it no longer copies the record. Striping already copied one record per key.
- **Rejected.** Holding a key's patches back until its record arrives: one hot key may have more than fit in memory. Sending the oldest version first: runs are read newest first.
- **What wrote past the reserve.** Merges, for which the reserve is meant. The counters of one refill showed the copies stop at 302 of 400 MiB, and merges write 5 GiB in
  35 s without a change in the leaves. On a fast disk a merge outran the commit that frees its inputs, met the full disk, gave up, and started again at its first key. It now
  waits up to 2 s for that commit.
- **Cost.** A node's horizon has a step at each shard that it is copying.
- **Result.** That repair copies 78 MiB before compression, and a table of 166 MiB is refilled with 166 MiB (one run each).
- **Tests.** `PatchCopyTest`, `TreePatchTest.CopyKeepsThePatchesFromItsFirstReaderOn`, `TreeMovementTest.MergeThatOutrunsTheCommitsOnASmallDiskEnds`.
