# A column with text no longer contradicted another file's decimal comma

- **Found by** an independent test of the fix in `label-decides-decimal-separator.md`. No release had it.
- **Symptom.** `1.200` became 1200 beside a column of `3.5` and `-`, if another file had `0,5`. Version 0.3.1 refused it.
- **Cause.** That fix ignored the point of a column with text in every rule, also in the one where it causes a refusal.
- **Fix.** Any column's point keeps a file from taking the comma of other files.
- **Test.** `test_a_point_in_a_column_with_text_contradicts_the_comma_of_another_file`.
