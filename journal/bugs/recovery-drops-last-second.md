# A recovery dropped the last second of acknowledged batches

- **Found by** the design of [the recovery](../control-recovery.md), and shown by `RecoveryKeepsTheLastAcknowledgedBatch`.
- **Symptom.** After the loss of etcd's data, or with `--etcd-sole-survivor`, the last acknowledged batches were gone. A copy of etcd from between an upload and its commit served without that batch.
- **Cause.** A commit wrote only to etcd, and the control backup followed within a second.
- **Fix and cost.** [The coordinator replies once the backup has the commit](../acknowledged-backup.md).
- **Tests.** `AcknowledgedBackupTest`, `FaultyBackupHolderTest` and `RandomControlLossTest`.

## With all disks full, exports and changes of tables hung

- **Found by** an independent test of that fix, on real processes.
- **Cause.** Once the snapshot had outgrown the allocated files, no node could store a backup, and the replies waited for at least one. The same held for a drop while no node was admitted.
- **Fix.** Nothing waits once every holder has failed for a node timeout. While no node is up, only commits and sessions wait. The mark names its last batch, so that an export beyond it does not take it as its lineage.
- **Tests.** `TablesAreCreatedExportedAndDroppedWhileNoDiskTakesTheBackup` and `TableIsDroppedWhileNoNodeIsUp`.

## A repeated drop was confirmed before the backup had it

- **Found by** the same test.
- **Cause.** The repetition got "does not exist" at once, which a client takes as the success of its first attempt. A new term did not know of an unsynced drop either. A repeated `add-column` finds its column in the same way.
- **Fix.** That error waits for the backup, and so does a gateway's read of the schemas while a change of them is unsynced.
- **Cost.** The first such read after a change of a schema, or after a takeover, can wait for one write of the backup.
- **Test.** `RepeatedDropWaitsForTheBackup`.
