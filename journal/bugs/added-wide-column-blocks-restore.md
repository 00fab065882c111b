# A record with a null in an added wide column could not be restored

- **Found by** the work on the limits of updated records, which left it as a known issue.
- **Symptom:** after `add-column` of a wide `fixed_binary`, `submit` refused the export of a record of nearly 1 MiB.
- **Cause:** the null counted with its width. In an added column it takes no space, but the restore created that column with the
  table, where it does.
- **Fix:** a null in an added column does not count, and a restore creates the table without the columns from the first wide one
  on, and then adds them. That needs no field in the manifest, so it also restores earlier exports.
- **Cost:** such a restore uses one more sequence number for each of these columns. A table that `create-table` made with all
  columns still refuses the record.
- **Tests:** `test_record_with_an_added_wide_column_is_restored`, which was an expected failure.
