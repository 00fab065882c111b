# A shared `delete_range` removed other records from a table with another key order

- **Found by** an independent test of the clients.
- **Symptom.** One file of `submit-atomic` deleted a merchant's January from a table, and every merchant's January from an index whose key began with the time.
- **Cause.** The guard refused only bounds that a table lacks. A range also depends on the order of the key columns.
- **Fix.** In a file of several tables, a `delete_range` may bound only the columns that begin all their keys in the same order. An `expire` does not depend on the order.
- **Test.** `test_shared_delete_range_may_bound_only_the_common_prefix_of_the_keys`.
- **The same kind.** With two spellings of one path, each table read the file as its own, and one that lacked a bound in a directory's name dropped it with a warning.
  Paths to one file with the same partition directories now count as one. `test_shared_file_is_recognized_under_another_spelling` shows it.
