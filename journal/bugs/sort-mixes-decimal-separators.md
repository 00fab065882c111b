# `sort --format csv` mixed decimal points and commas

- **Found by** an independent test of the clients.
- **Symptom.** With a CSV of decimal commas and a JSON number 1.789, the output had both spellings in one column. `submit` of it stored 1789.
- **Cause.** The checks of kept spellings compared only the meanings of commas across files.
- **Fix.** A column with decimal commas in one file and points in another is refused without `--normalize`.
- **Test.** `test_sort_writes_no_decimal_point_among_decimal_commas`.
