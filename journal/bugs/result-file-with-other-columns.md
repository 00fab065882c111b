# A repeated `submit` accepted a result file with other columns

- **Found by** an independent test of the clients.
- **Symptom.** A session was repeated with further `--columns`. It exited with 0, and left the file that lacks them.
- **Cause.** The file of a confirmed result was checked only for its table.
- **Fix.** Its column names are compared too. The command otherwise exits with 1, and says why.
- **Cost.** None known.
- **Test.** `test_result_file_with_other_columns_is_not_accepted`.
