# A resumed export took the rows of a diverged copy of its cluster

- **Found by** an independent test of the fix in `export-mixes-clusters.md`.
- **Symptom.** A stopped cluster was copied, and each copy took another batch. `export --resume` completed the
  original's plan with the copy's rows, and exited with 0. A directory that is put back from a backup is the same case.
- **Cause.** A copy has the original's `table_id`, and goes on to issue the same sequence numbers and pin ids.
- **Fix.** Each exportable sequence number records the coordinator term that committed it, of which 32 bits are random.
  Tickets carry that term and the end stamp as `snapshot`, and the gateway refuses a ticket with a pin of another
  snapshot. That covers every client, and a cluster that is replaced between two retries. A writer ends the plan's pin
  only if its tickets are valid for it. The commit time would not do, because records that are merged lose theirs.
- **Cost.** 9 bytes for each history record and 10 for each pin, and one more call when an export ends; speed not
  measured. A plan of 0.2.0 has no `snapshot`, and is resumed unchecked.
- **Tests.** `test_export_is_resumed_only_on_a_copy_with_the_same_batches` in `test_export_safety.py`, and
  `ExportRetentionTest.PinHasTheTermThatCommittedItsSequenceAfterRecordsAreMerged`.

## A complete export of the other copy was accepted

- **Cause.** A manifest had no `snapshot`, and a cluster forgets the terms of old sequence numbers after minutes.
- **Fix.** Plans and manifests have a `lineage`: the snapshot, and the control log's term and index at the pin. `check_lineage` accepts it if the log
  contains that position, which it knows for 1,000 terms. Otherwise it pins the sequence number and compares the snapshots.
- **Not chosen.** The term alone would miss a copy of a running cluster, whose original goes on in the same term.
- **Cost.** A new action and field, which older versions ignore. A copy with the same batches, or a cluster whose control log was recovered from before
  the export, is refused once the sequence number is too old. Exports and gateways up to 0.3.1 have no lineage, and are not checked.
- **Test.** `test_complete_export_is_accepted_only_by_a_copy_with_the_same_batches`.

## Finished shares of the other copy were completed

- **Found by** an independent test of that fix.
- **Cause.** A writer checked the cluster only when it resumed the pin for a missing range, or found a manifest.
- **Fix.** A writer that has not resumed the pin checks the table and the lineage before it writes the manifest.
- **Cost.** Without a cluster that answers, joining shares waits for one more retry timeout.
- **Test.** The directory `shares` in `test_complete_export_is_accepted_only_by_a_copy_with_the_same_batches`.

## A recovered cluster refused its own exports

- **Found by** an independent test of the operator's tools.
- **Cause.** An idle cluster does not extend its control backup, so the recovered log lacked the position in `lineage`, although it had every batch.
- **Fix.** If no number was issued since the backup, `lineage` has the backup's position.
- **Test.** `test_finished_exports_of_an_idle_cluster_are_accepted_after_its_recovery`.

## It still refused one that began during the last backup

- **Found by** a review of that fix.
- **Cause.** While a backup was being written, `lineage` had the position of the pin, which that backup lacked.
- **Fix.** An export [waits for the backup](../acknowledged-backup.md) of every batch anyway. The coordinator now also replies only once the log has recorded that mark, and `lineage` is the mark unless no node can store the backup.
- **Cost.** An export that begins under load waits for one more entry.
- **Test.** `AcknowledgedBackupTest.RecoveryAcceptsAnExportThatBeganDuringTheLastBackup`.
