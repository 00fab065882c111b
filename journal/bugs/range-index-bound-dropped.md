# A bound that pandas stores as a `RangeIndex` could be dropped

- **Found by** an independent test of the clients.
- **Symptom.** A `delete_range` whose index was named `end_txn` instead of `end_txn_id` removed the whole prefix. So did the `--ignore-column` that
  the error for an index without values advised.
- **Cause.** Both clients omit an index that the table lacks, because most are row numbers. The advice did not distinguish bounds from values.
- **Fix.** Such an index is refused in a batch with a `range` or `delete_range` if its name starts with `end_`. The advice excludes bounds.
- **Failed attempt.** Refusing an index of any name beside a `delete_range` also refuses row numbers, which `test_no_level_of_a_multi_index_is_dropped` showed.
  So a misnamed index for a start bound is still omitted.
- **Test.** `test_range_index_that_may_be_a_bound_is_not_dropped`.
- **The same kind.** The advice to pass `--no-partition-columns` now excludes paths with `op` or a bound: `test_advice_to_disregard_directories_excludes_op_and_bounds`.
