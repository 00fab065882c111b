# A misnamed partition such as `end_date=` widened a range deletion

- **Found by** an independent review of the fixes of the clients.
- **Symptom.** It was skipped with a warning, so `delete_range` removed the whole prefix.
- **Cause.** Any directory that named nothing in the table was skipped.
- **Fix.** One whose name starts with `end_` is invalid.
- **Cost.** Such a directory that is no bound needs `--ignore-column`.
- **Test.** `test_misnamed_bound_in_a_partition_is_invalid`.
