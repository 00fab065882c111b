# The control backup of an idle cluster was never written again

- **Found by** independent tests of the recovery, and by reading the code.
- **Symptom:** `recover` asked for nodes that had been removed. Damage to the backup stayed until a recovery needed it.
- **Cause:** only a new number or a waiting checkpoint caused a write, and nothing reads a backup.
- **Fix:** a change of a node's mode causes one too, and each holder gets a new snapshot every 10 minutes.
- **Cost:** that snapshot, on `replication_factor` + 1 nodes.
- **Tests:** `RecoveryDoesNotWaitForNodesThatAnIdleClusterHasRemoved`, `DamagedBackupsOfAnIdleClusterAreWrittenAgain`.
