# Updates were acknowledged with fewer backups than copies

- **Found by** the design of [the acknowledged backup](../acknowledged-backup.md), and shown in the simulator.
- **Symptom.** One of two hosts failed between a batch's upload and its commit, and the batch was acknowledged. etcd and the other host's disk were lost next. The recovery needed no option, and dropped the batch.
- **Cause.** With fewer than R usable hosts, the remaining ones sufficed for every reply, as they must for checkpoints and exports.
- **Fix.** The coordinator keeps the set of batches with updates that fewer than R hosts have in their backup. A reply that confirms one of them waits: that of its commit, of a later commit or an abort in its session,
  and of the opening of that session. Waiting only in the commit would not do, because the client then reopens its session, whose counter confirms the batch.
- **A takeover.** The mark's `sequence` stays below the first such batch, and a new term takes the later batches of its state as unreplicated. A batch that has left the state is in the checkpoints of all its replicas.
  A new field in the mark was not needed, so no format changes.
- **Cost.** None while R hosts take the backup. Otherwise such a batch is applied, but its outcome is unknown and its session does not open until R hosts do. A gateway repeats the request for up to 2 minutes.
  New batches are refused anyway while those hosts are down. Checkpoints do not wait, so by the code a delete still frees a disk. Other sessions, queries, exports and drops do not wait.
- **Tests.** `UpdatesAreAcknowledgedOnlyOnceTheSecondOfTwoHostsHasReturned` and `TakeoverWithTwoOfThreeCopiesConfirmsOnlyTheReplicatedUpdates`, which fail without the fix, and `QueriesAreAcknowledgedWhileOneOfTwoHostsFails`.

## Changes of tables (open)

A prototype made the replies after a change of a schema wait for R hosts too. The drop in `RecoveryKeepsADropThatWasAcknowledgedWhileOneOfTwoHostsWasDown` then failed instead of being undone. But so did
`TablesAreCreatedExportedAndDroppedWhileNoDiskTakesTheBackup` and `TableIsDroppedWhileNoNodeIsUp`, and a drop is the operator's means against full disks and lost hosts. It was reverted.
No update of a created table or an added column is acknowledged before R hosts have that change.
