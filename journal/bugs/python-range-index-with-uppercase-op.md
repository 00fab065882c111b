# Python still stored a `RangeIndex` as null if `op` was `INSERT`

- **Found by** an independent test of the fix in `pandas-range-index-is-null.md`.
- **Symptom.** With `op` in upper case or of a binary type, the batch was acknowledged with nulls in the index's column.
- **Cause.** The check compared `op` only with the string `insert`, but the cluster accepts any case, and bytes.
- **Fix.** The check recognizes them too. It also refuses a range if the index is a key column, an `end_` column or `limit`: a developer's review found
  that such a range ran without that bound.
- **Cost.** None known.
- **Tests.** `test_python_refuses_to_store_a_range_index_as_null` and `test_python_refuses_a_range_whose_bound_or_limit_is_a_range_index`.
