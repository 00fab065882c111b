# Python ordered results by the wrong column

**Found.** By an independent test of the clients. With the key `.id` beside a column `id`, results were in the
wrong order or raised `ArrowInvalid`.

**Cause.** `pyarrow.compute.sort_indices` reads a name that starts with a dot as a path.

**Fix.** The columns get their positions as names before the sort.

**Cost.** None.

**Test.** `test_key_name_with_a_dot_is_not_a_path`.
