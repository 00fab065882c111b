# A named pandas `RangeIndex` was stored as null

- **Found by** an independent test of the clients.
- **Symptom.** After `set_index("txn_id")` of consecutive numbers, Python's `submit` of `Table.from_pandas`, and the command's of `to_parquet(partition_cols=...)`,
  stored nulls in that value column.
- **Cause.** Such an index is only in the metadata. Python ignored that, and the command ignored an index of another length than the file.
- **Fix.** Both refuse the input if the table has the column: Python if the batch has an insert, and the command unless `--ignore-column` names it.
- **Not chosen.** Computing the values in Python would give wrong ones after `Table.sort_by`, which keeps the metadata. A partition does not tell which rows it has.
- **Cost.** Python calls `describe_table` for each batch with such an index.
- **Tests.** `test_python_refuses_to_store_a_range_index_as_null` and `test_submit_refuses_a_range_index_without_values`.
