# New checks refused ordinary CSV files, even those that a session had saved

- **Found by** an independent review of the fixes of the clients.
- **Symptom.** Titles, trailing commas, values of two lines and amounts that 0.7.0 read correctly were invalid. A session of 0.7.0 that had saved such a file exited with 4 on every repetition.
- **Cause.** The checks took weak evidence for damage, and ignored `is_repeated`.
- **Fix.** Two checks are undone and two narrowed; see [ambiguous-text.md](../ambiguous-text.md). A saved file skips the checks that this release adds: quotes, shifted rows, a missing or null `op`,
  a `RangeIndex`, rounded numbers, dates with points and misnamed partitions. That is safe, because the cluster refuses rows that differ from the saved ones.
- **Limit.** Where 0.7.0 saved other rows than the file means, such as without a partition `end_ts=` or in another order of files, the repetition differs, and is refused. Skipping a saved file unread would also skip one that was replaced.
- **Tests.** `WholeInputTest.SkipsLabelledValuesAboveAnyRows`, `ReadsARepeatedFileAsEarlierReleasesDid`, `SchemaInferenceTest.ReadsAmountsWithAnyFractions` and `test_saved_file_does_not_block_its_session`.
