# A RangeIndex numbers the wrong rows after pyarrow has reordered them

- **Found by** a second independent test of the clients.
- **Symptom.** A pandas table that pyarrow has sorted and written gives its rows the ids of their new positions.
- **Cause.** pyarrow keeps the metadata, and the values are nowhere else.
- **Open.** The file equals the one of a frame that had its rows in this order, and so no reader can tell. Refusing every RangeIndex would refuse the default output of `to_parquet`, which the manual accepts. `preserve_index=True` avoids it.
- **Test.** `test_range_index_follows_rows_that_pyarrow_has_reordered`, expected to fail.
