# A restore replaced live records

- **Found by** an independent test of the operator's tools; the second and third case by reading.
- **Symptom:** `submit t low high --session S` overwrote records in the range of `high` if the session had saved `low`. An export
  whose `COLUMN=VALUE` directory adds a key column was never checked. Changes since a snapshot set a column that only the target
  has to null.
- **Cause:** one saved file skipped the check for every export. The other two checks did not exist.
- **Fix:** only an export that the session has begun is skipped. If its range cannot be expressed in the table's key, the table
  may have as many records as the session has saved, so that an interrupted restore continues. A partition's key values become
  bounds or filters of the check. Changes are refused for a table with a further value column. The error no longer advises
  dropping the table.
- **Cost:** the check reads the whole table for each export whose partition column does not lead the key; not measured.
- **Tests:** `test_repeated_session_checks_its_new_exports`, `test_export_in_a_partition_replaces_no_record` and
  `test_changes_null_no_column_that_they_lack`.

## Other keys

- **Found by** second independent tests of the clients and of the operator's tools, which also found the partition case above.
- **Symptom:** the range of an `int64` key was checked in the order of a `string` key, and missed live records. Changes left two versions of a
  record in a table with a further key column.
- **Fix:** the range is used only if the key columns keep their names and order; otherwise the whole table is checked. Changes need the same key columns.
- **Tests:** `test_range_of_a_converted_key_replaces_no_record` and `test_changes_need_the_same_key_columns`.
