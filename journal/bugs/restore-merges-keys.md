# A restore into a table with another key merged records

Found by an independent test of the backup tools. An export with the key `(merchant_id, txn_id)`, restored
into an existing table keyed by `merchant_id`, left 10 of 10,000 rows and exited with 0.

**Cause.** The manifest's schema was used only to create an absent table.

**Fix.** Before the first part is sent, every key column of the export must be a key column of the
table, after renaming. It must not be parsed from text either, since `01` and `1` are one number. Requiring
equal keys was rejected: a restore is how a key is reordered or extended, and that merges nothing.

**Cost.** A deliberate merge must name the parts instead of the directory.

**Test.** `test_restore_into_another_key_merges_no_records` in `tests/cluster/test_restore.py`.
