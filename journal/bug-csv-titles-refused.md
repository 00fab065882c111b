# `submit` refused title lines that 0.2.0 skipped

- **Found by** an independent test of the clients.
- **Symptom.** `Merchant,ACME` and `Currency,EUR` above the header gave "there are rows above the header".
- **Cause.** The fix in `bug-csv-header-choice.md` took a line with the name of any column for another table's header.
- **Fix.** Operations need a key column or `op`. A line without either is a title, unless a row follows and the line has three names,
  two column names, or a number below its column name. Those may be tables whose key has another name.
- **Cost.** A table of one or two text columns without the key is skipped as a title, as in 0.2.0. A title that names a key column
  can still be refused.
- **Test.** `WholeInputTest.SkipsTitlesThatNameOnlyValueColumns`.
