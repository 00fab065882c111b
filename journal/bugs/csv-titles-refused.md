# `submit` refused title lines that 0.2.0 skipped

- **Found by** an independent test of the clients.
- **Symptom.** `Merchant,ACME` and `Currency,EUR` above the header gave "there are rows above the header".
- **Cause.** The fix in `csv-header-choice.md` took a line with the name of any column for another table's header.
- **Failed attempt.** `46c2df0` took a line without a key column or `op` for a title, unless it had three names, two column names, or a number
  below its column name. An independent test of that fix lost 15 of 20 rows with exit code 0: a table `user_id,day` above `id,day,note` was skipped.
  Two columns of titles cannot be told from such a table, and a refusal loses nothing, so the attempt was undone.
- **Resolution.** The file is ambiguous and stays refused. The changelog has the upgrade step.
- **Test.** `WholeInputTest.RefusesATableWithoutKeyNameAboveTheHeader`.
