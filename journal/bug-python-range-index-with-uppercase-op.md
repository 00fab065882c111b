# Python still stored a `RangeIndex` as null if `op` was `INSERT`

- **Found by** an independent test of the fix in `bug-pandas-range-index-is-null.md`.
- **Symptom.** With `op` in upper case or of a binary type, the batch was acknowledged with nulls in the index's column.
- **Cause.** The check compared `op` only with the string `insert`, but the cluster accepts any case, and bytes.
- **Fix.** The check accepts them too.
- **Cost.** None known.
- **Test.** `test_python_refuses_to_store_a_range_index_as_null`.
