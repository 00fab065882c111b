# `sort` wrapped seconds within a list that overflow milliseconds

- **Found by** an independent test of the clients.
- **Symptom.** 1706659200000000000 s in a `list<timestamp[s]>` became a negative number of milliseconds, with exit code 0.
- **Cause.** The Parquet writer checked only top-level columns.
- **Fix.** It checks the children of lists, structs and maps too.
- **Cost.** One pass over nested seconds; not measured.
- **Test.** `test_sort_refuses_nested_seconds_that_overflow`.
