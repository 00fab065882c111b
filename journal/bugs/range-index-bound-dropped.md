# A bound that pandas stores as a `RangeIndex` could be dropped

- **Found by** an independent test of the clients.
- **Symptom.** A `delete_range` whose index was named `end_txn` instead of `end_txn_id` removed the whole prefix. So did the `--ignore-column` that
  the error for an index without values advised.
- **Cause.** Both clients omit an index that the table lacks, because most are row numbers. The advice did not distinguish bounds from values.
- **Fix.** Such an index, of any name, is refused in a batch with a `range`, `delete_range` or `expire`. The advice excludes bounds.
- **Failed attempt.** Refusing only names that start with `end_`. A second independent test removed whole prefixes with `txn`, `txn_id_end` and `End Txn`.
- **A third test** found that the command line skipped an index whose name is an integer, and that Python refused one whose column the batch has under another spelling. Both clients now treat those alike.
- **Cost.** Named row numbers beside those operations need `--ignore-column`, or `reset_index(drop=True)`. `test_no_level_of_a_multi_index_is_dropped` had such a level, and now expects its refusal.
- **Tests.** `test_range_index_that_may_be_a_bound_is_not_dropped`, `test_unknown_range_index_of_any_name_is_refused_beside_a_range`.
- **The same kind.** The advice to pass `--no-partition-columns` now excludes paths with `op` or a bound: `test_advice_to_disregard_directories_excludes_op_and_bounds`.
