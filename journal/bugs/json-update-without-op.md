# `--update-columns` replaced whole records from rows without `op`

- **Found by** an independent test of the clients.
- **Symptom:** `submit --update-columns label` of JSON Lines without `op` exited with 0 and set every other column to null.
  `submit-atomic` did the same with any format, if another table's file had `op`.
- **Cause:** the only check was the gateway's, for a column `op`. The JSON reader always adds one, filled with `insert`. For an
  atomic batch, one passing table sufficed.
- **Fix:** the gateway requires `op` of every table that has one of the update columns as a value. For such a table the JSON
  reader requires it in every object: a file in which only the first object has it is the same mistake.
- **Cost:** JSON inserts beside updates, and inserts into such a table in an atomic batch, must now say `insert`.
- **Tests:** `test_update_without_op_replaces_no_record` and `test_each_row_beside_an_update_needs_op`.

A second independent test found that `"op": null` became an insert if the objects were not on lines of their own, because the search
for it counted lines. It now follows the braces. `test_null_op_is_invalid_between_any_objects` shows it.
