# The snapshot of a new table could not be exported

- **Found by** an independent test of the operator's tools.
- **Symptom:** after `drop-table`, `create-table` and `create-snapshot` without a batch between them, `export --at` refused the
  snapshot's sequence number.
- **Cause:** that number may also describe a dropped table, so it precedes the table's first one. The check came before the search
  for a snapshot.
- **Fix:** from control log version 7 on, a snapshot of this table at that number is accepted.
- **Cost:** none.
- **Tests:** `test_snapshot_of_a_table_that_follows_a_drop_is_exported`.
