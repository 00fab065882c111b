# `submit_atomic` left a table empty that shared a stream object

- **Found by** an independent review of the fixes of the clients.
- **Symptom.** With one DuckDB relation over a stream for two tables, the second got no row, and the batch was acknowledged.
- **Cause.** Only a `RecordBatchReader` shared its copy.
- **Fix.** Any object that is passed for several tables is read once. One that a function returns again is read again, since the function may have refilled it, and is invalid if it has become empty.
- **Limit.** Two relations over one stream, or one that an earlier call has read, equal an empty relation.
- **Test.** `test_tables_share_a_single_pass_stream`.
