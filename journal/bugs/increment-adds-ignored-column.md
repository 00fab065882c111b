# Restoring changes added a column that was ignored

- **Found by** an independent test of the clients.
- **Symptom.** With `--ignore-column card`, an export `--since` added `card` to the table, which cannot be undone.
- **Cause.** The columns that the changes have beyond the table's were added without regard to the options.
- **Fix.** A column that is ignored or renamed is not added.
- **Test.** `test_restored_changes_add_no_ignored_column`.
