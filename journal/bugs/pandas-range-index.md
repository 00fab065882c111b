# A pandas index of consecutive identifiers was dropped

Found by an independent test of `sort`. After `set_index("txn_id").to_parquet()`, pandas 3 stores evenly
spaced identifiers only as start, stop and step in the metadata. The sorted output had no `txn_id`.

**Cause.** The readers ignored the `pandas` metadata.

**Fix.** A named range index becomes an `int64` column in Parquet and both Arrow formats, if its length is
the file's row count, as in pandas. `submit` omits it if the table lacks it, so existing jobs keep working.

**Cost.** An IPC stream with such an index is read once more, to count its rows.

**Test.** `test_named_pandas_range_index_is_a_column` and
`test_submit_stores_a_range_index_if_the_table_has_it` in `tests/cluster/test_exact_input.py`.
