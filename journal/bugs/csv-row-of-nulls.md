# A row of only nulls in a CSV part was lost when the part was read

- **Found by** an independent test of `sort`.
- **Symptom.** `sort --format csv` wrote such a row as an empty line, or as delimiters only. A second `sort` of that part had one row fewer.
- **Cause.** The reader skips those lines, which spreadsheets leave. No other command writes CSV.
- **Fix.** The row gets `""` in its first column that does not hold strings, where that is null too.
- **Cost.** A reader that takes `""` only for a string, as PostgreSQL's `COPY` does by default, needs an option for that column.
- **Still open** if all columns hold strings. There `""` is an empty string, so no line means such a row. Reading those lines as rows would
  add rows to other files, and refusing the output would fail sorts that work today. `test_known_issues_clients.py` has the expected failure.
- **Test.** `test_rows_of_only_nulls_are_read_back_from_csv`.
