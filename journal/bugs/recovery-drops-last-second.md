# A recovery dropped the last second of acknowledged batches

- **Found by** the design of [the recovery](../control-recovery.md), and shown by `RecoveryKeepsTheLastAcknowledgedBatch`.
- **Symptom.** After the loss of etcd's data, or with `--etcd-sole-survivor`, the last acknowledged batches were gone. A copy of etcd from between an upload and its commit served without that batch.
- **Cause.** A commit wrote only to etcd, and the control backup followed within a second.
- **Fix and cost.** [The coordinator replies once the backup has the commit](../acknowledged-backup.md).
- **Tests.** `AcknowledgedBackupTest`, `FaultyBackupHolderTest` and `RandomControlLossTest`.
