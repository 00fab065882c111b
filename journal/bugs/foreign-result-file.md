# A repeated `submit` accepted another cluster's result file

**Found.** By an independent test of the clients. With a reused directory and an expired result, the command
exited with 0 and the old cluster's rows.

**Cause.** Any file named after the sequence number stood for the result.

**Fix.** A result file has `buftree.table_id` in its footer, and stands only for a result of that table.

**Cost.** One metadata entry. A file of 0.2.0 has none and is still accepted, so that a job can be repeated
across the upgrade.

**Test.** `test_result_file_of_another_table_is_not_accepted`.
