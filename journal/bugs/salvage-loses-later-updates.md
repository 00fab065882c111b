# `--salvage` lacked updates that the node had received after it set its copy aside

- **Found by** an independent test of the operator's procedures, on real nodes.
- **Symptom.** After the salvage of a damaged copy, an export succeeded without some acknowledged batches, and with deleted rows. Its refill had been
  suspended once, or the node had found the damage while it caught up. On a disk at its reserve, most shards were not salvaged at all.
- **Causes.** The updates after the setting aside are only in the live tree.
  1. The round that starts a backfill dropped them, unless the replica had been complete just before, and had bytes outside the memory buffer.
  2. A suspended backfill does not hold the horizon, nor does one for the rounds before it. Merges then purged tombstones and cleared stamps, so the
     versions that were set aside won.
  3. The restart with `--salvage` resumed the suspended backfills, and the salvage named the earlier ones.
- **Fix.** That round sets every salvageable range aside, after a checkpoint. The tree's horizon does not advance for a salvageable range that is
  incomplete. A backfill resumes only with a source, and does not change during its salvage.
- **Cost.** One more checkpoint when such a backfill starts. While it is suspended, deletes of its keys keep their tombstones on that node, so many
  of them can use up its reserve, and are then refused until the disk has space or the replica has moved.
- **Not repaired.** Updates that an earlier version has already dropped from a copy that is still set aside.
- **Tests.** `SuspendedRefillTest`, and `ReturnedCopyTest.SalvageHasTheUpdatesThatWereReplayedAfterTheDamage`.
