# `sort --format csv` mixed decimal points and commas

- **Found by** an independent test of the clients.
- **Symptom.** With a CSV of decimal commas and a JSON number 1.789, the output had both spellings in one column. `submit` of it stored 1789.
- **Cause.** The checks of kept spellings compared only the meanings of commas across files.
- **Fix.** Every text with a point or a comma counts for the separator with which it was read. A column with both is refused without `--normalize`.
  So is a number that the reader finds ambiguous, such as 1.789, beside another column's decimal commas, unless its own text file shows a point.
- **Failed attempt.** Counting only texts with a comma. A second independent test showed that `1.234.567` also makes the reader choose decimal commas.
- **Limit.** A part without any value that shows the separator of its `1,234` is still refused by its reader as ambiguous.
- **Tests.** `test_sort_writes_no_decimal_point_among_decimal_commas`, `test_sort_writes_no_number_whose_separator_another_file_contradicts`.
