# A column named " op" was executed as the operation

Found by an independent test of backup and restore. A table may have a column `" op"`, which pandas reads
from the header `id, op`. Restoring its export dropped the rows whose value was `delete`, and exited with 0.
Other names with outer spaces made the restore fail.

**Cause.** A file's column names were trimmed before they were compared with the table's.

**Fix.** A table column with exactly the file's name wins, in every format, and `sort` keeps the
names of Parquet and Arrow files. Refusing such names at creation would not have helped the tables that exist.

**Cost.** None.

**Test.** `test_restore_keeps_names_with_outer_spaces` and
`test_csv_column_with_outer_spaces_is_not_the_operation` in `tests/cluster/test_restore.py`, and
`test_parquet_names_keep_their_outer_spaces` in `test_exact_input.py`.
