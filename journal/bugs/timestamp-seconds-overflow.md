# One timestamp made every export of its table fail

Found by an independent test of the backup tools. An epoch in nanoseconds, inserted into a `timestamp[s]`
column, was acknowledged. Every later Parquet export failed, without naming the row.

**Cause.** Parquet stores seconds as milliseconds, and only the writers checked for overflow.

**Fix.** The gateway refuses an insert beyond 2^63 / 1000 seconds. Deletes, lookups and range bounds may
still have any value, so a record that an earlier version stored can be read and removed. Both Parquet
writers name its key. They cannot store it: the unit is the column's, and a clamped value would be wrong.

**Cost.** One pass over each `timestamp[s]` column in the gateway; not measured. An earlier version's
record must be replaced or deleted before its table can be exported.

**Test.** `test_timestamp_that_parquet_cannot_store_is_not_inserted` in `tests/cluster/test_restore.py`,
`test_parquet_writers_name_the_row_whose_seconds_overflow_milliseconds` in `test_types.py`, and
`test_export_overflow.py`, which serves such a record to both exporters.
