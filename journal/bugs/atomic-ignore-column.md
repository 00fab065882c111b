# The advice of a `submit-atomic` error stored nulls

- **Found by** an independent test of the clients.
- **Symptom:** the manual's command, with one file for a table and its narrower index, failed and advised `--ignore-column cents`.
  With that option, the main table stored null amounts.
- **Cause:** one set of input options applies to all tables, and each table had to have every column of its file.
- **Fix:** tables that name the same file each take their columns of it; see [the decision](../one-file-for-several-tables.md).
  `--ignore-column` and `--rename` are refused for a column that only some tables have. Errors name the table. The file is opened
  once, so standard input can be shared too.
- **Cost:** such an option is also refused if the other table's own file lacks the column.
- **Tests:** `test_tables_take_their_columns_of_one_file` and `test_tables_share_standard_input`.
