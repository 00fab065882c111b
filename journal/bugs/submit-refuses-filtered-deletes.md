# `submit` refused deletes and lookups for a `RangeIndex` that they do not need

- **Found by** an independent test of the fix in `pandas-range-index-is-null.md`, which caused it.
- **Symptom.** A filtered file without inserts was refused if its index had the name of a value column.
- **Cause.** The check disregarded `op`.
- **Fix.** Only an insert needs a value column. A key, an `end_` column or `limit` is still needed always, because a range without it would select other rows.
- **Cost.** One more pass over `op` in such a file; not measured.
- **Test.** `test_only_inserts_need_the_range_index_of_a_value_column`.
