# A recovery forgot a repair that `status` had shown as finished

- **Found by** an independent test of the operator's tools, on real processes.
- **Symptom.** A replaced disk was refilled, and `status` showed no under-replication. etcd and the source host were lost within seconds. After the recovery the last copied shard was unreachable for good.
- **Cause.** The backup was extended for issued numbers, node modes, changes of tables and checkpoints. `CompleteBackfill` follows the refill's last checkpoint, so on an idle cluster nothing wrote it.
- **Fix.** An entry is written to the backup at once if it completes a backfill or a salvage, gives segments another holder, removes retired replicas, or takes a node out of the holder set.
  A `status` that may show full replication or a drained node waits until that entry is synced, and after a takeover for the term's first entry. Nodes already waited for the backup before they deleted anything.
- **If that takes 5 s**, which needs a longer `--node-timeout` than the default, `status` answers with one under-replicated shard and no drained node until the entry is synced.
  An error would leave the operator without a status while holders are paused.
- **Cost.** One write of the backup per such entry, within the existing limit on a holder's time, and that long a delay of `status`. Neither was measured.
- **Tests.** `RecoveryKeepsARepairThatStatusHasShownAsFinished` and `StatusShowsNoRepairAsFinishedWhileTheBackupLacksIt`.
