# `sort` wrapped seconds within a list that overflow milliseconds

- **Found by** an independent test of the clients.
- **Symptom.** 1706659200000000000 s in a `list<timestamp[s]>` became a negative number of milliseconds, with exit code 0.
- **Cause.** The Parquet writer checked only top-level columns.
- **Fix.** It checks the children of lists, structs and maps too.
- **Failed attempt.** It first checked whole child arrays, and an independent test had a value under a null struct refused, which is never
  written. The children are now flattened first.
- **Cost.** One pass over nested timestamps; not measured.
- **Tests.** `test_sort_refuses_nested_seconds_that_overflow` and `test_sort_ignores_overflowing_seconds_under_a_null`.
