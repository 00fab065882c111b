# A CSV row with an unquoted comma was stored with shifted values

- **Found by** an independent test of the clients.
- **Symptom.** Below `id,merchant,country,note`, the row `1,Smith, Jones,DE,` was saved with the country ` Jones`.
- **Cause.** Such a row was refused only if a row of the same MiB had exactly the header's field count and an empty last value.
- **Fix.** `ShiftDetector` compares the rows of the whole file, of any field count. A last column outside the key can be empty, even if
  no other row shows that. `test_any_line_may_end_with_a_delimiter` had accepted such a file, against the documented rule.
- **Cost.** A file in which only some rows have more fields than the header is refused, as in 0.2.0, unless its last column is in the key.
  One more pass over the last column; not measured. If the rows are in different chunks, the error may quote the row without its index.
- **Test.** `WholeInputTest.RefusesAWiderRowIfTheLastColumnCanBeEmpty`.
- **Second test.** An independent test of the fix found two gaps. A renamed last column counted as part of the key, which is fixed
  (`test_shifted_row_is_refused_if_the_last_column_is_renamed`). If the header ended with a delimiter and the valid rows did not, `RowParser`
  ignored `is_last_column_nullable_`. One rule now covers rows of every width.
- **The same kind, found by reading.** Four last columns counted as never empty: one without a name after a key column, an `end_` column,
  a key column in a file with `op` (a range may omit it), and the key of `sort`. A file with one of them is now refused if only some
  rows end with a delimiter. `WholeInputTest.RefusesEveryCombinationOfTrailingDelimitersThatCanHideAShift` has 0 to 3 delimiters after the
  header and after the rows. Two cases of `test_any_line_may_end_with_a_delimiter` had accepted such files, and now expect the refusal.
- **Limit.** If every row is shifted, as in a file of one row, the file equals a valid one whose rows end with a delimiter.
