# One file for several tables of an atomic batch

An index has fewer columns than its table, and the manual gives both the same file. That command failed, and the option that its
error advised [stored nulls](bugs/atomic-ignore-column.md).

| Option | Outcome |
|---|---|
| Change the manual to use two files | Every job would write its rows twice |
| Options per table | A new syntax, and the plain option would remain unsafe |
| `--ignore-column` applies only to the tables without the column | The option would be dropped silently for the others |
| Each table skips every column that it lacks | A misspelled column would be lost |
| Each table skips the columns that another table of the same file has | Chosen. Every value is stored in some table |

Skipping is unsafe for `delete_range` and `expire`: without one of its bounds, the row removes more. A value in a skipped column is
invalid there. An `insert`, `update` or `delete` needs the table's whole key, so it affects only the record that it names.

The header, the decimal separators and the meaning of `""` in a text file are found from the columns of all these tables, so that
each reads the same values. The file is parsed once for each table, as before. Nothing was timed.

Python has no such rule: `rows.select(...)` copies nothing, and an unknown column is refused without advice to ignore it.
