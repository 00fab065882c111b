# A partition directory `end_ts=VALUE` was dropped from range deletions

- **Found by** an independent test of the clients.
- **Symptom:** `delete_range` rows that DuckDB had partitioned by `end_ts` removed whole merchants, with a warning and exit code
  0. `limit=N` was dropped in the same way.
- **Cause:** both commands had their own list of the names to keep, without the `end_` columns and `limit`.
- **Fix:** one function derives them from the fields that the reader accepts. It also keeps a partition that is renamed, or that
  matches several columns, so that the reader refuses it instead of a warning.
- **Cost:** inserts below a directory such as `limit=5` are now invalid without `--ignore-column limit`.
- **Tests:** `test_operation_has_one_effect` and `test_query_has_one_result` move the columns of every operation into the path, in
  every format; `test_partition_that_is_renamed_to_no_column_is_invalid`.
