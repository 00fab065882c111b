# A row of only nulls in a CSV part was lost when the part was read

- **Found by** an independent test of `sort`.
- **Symptom.** `sort --format csv` wrote such a row as an empty line, or as delimiters only. A second `sort` of that part had one row fewer.
- **Cause.** The reader skips those lines, which spreadsheets leave. No other command writes CSV.
- **First attempt.** The row got `""` in its first column that does not hold strings. With only string columns no line could mean such a row,
  and where that column had no other value, `""` was read back as an empty string.
- **Fix.** The writer was right, and the reader wrong. In `sort`, a line with the header's field count is a row.
  `submit` still skips such rows, which are never valid operations.
- **Trap.** In a file of one column an empty line is then a row. A chunk that ended between `\r` and `\n` added one, so chunks no longer end there.
- **Correction.** That also made nulls of an ordinary file's trailing empty lines and `\r\r\n`. An empty line is now a row only if a manifest
  lists the file, and a single column that does not hold strings has `""` for null.
- **Cost.** `sort` keeps the empty rows of spreadsheets, as rows of nulls at the end.
- **Tests.** `test_rows_of_only_nulls_are_read_back` and `test_line_end_between_two_chunks_adds_no_null`.
