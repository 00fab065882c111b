# A resumed export took the rows of a diverged copy of its cluster

- **Found by** an independent test of the fix in `bug-export-mixes-clusters.md`.
- **Symptom.** A stopped cluster was copied, and each copy took another batch. `export --resume` completed the
  original's plan with the copy's rows, and exited with 0. A directory that is put back from a backup is the same case.
- **Cause.** A copy has the original's `table_id`, and goes on to issue the same sequence numbers and pin ids.
- **Fix.** Each exportable sequence number records the coordinator term that committed it, of which 32 bits are random.
  Tickets carry that term and the end stamp as `snapshot`, and the gateway refuses a ticket with a pin of another
  snapshot. That covers every client, and a cluster that is replaced between two retries. A writer ends the plan's pin
  only if its tickets are valid for it. The commit time would not do, because records that are merged lose theirs.
- **Cost.** 9 bytes for each history record and 10 for each pin, and one more call when an export ends; speed not
  measured. A plan of 0.2.0 has no `snapshot`, and is resumed unchecked. `--resume` still accepts a complete export of
  the other copy as it is, because a cluster forgets the terms of old sequence numbers. `test_known_issues_clients.py` shows
  that. Not tried: a `snapshot` in the manifest could be compared while the sequence number is still exportable.
- **Tests.** `test_export_is_resumed_only_on_a_copy_with_the_same_batches` in `test_export_safety.py`, and
  `ExportRetentionTest.PinHasTheTermThatCommittedItsSequenceAfterRecordsAreMerged`.
