# `sort` changed codes beside integers and JSON strings

- **Found by** an independent test of the fix in `inference-stops-at-first-text.md`.
- **Symptom.** Beside a Parquet column of integers, `01067` in CSV became 1067 if a file of JSON strings preceded it, and the JSON string `"192.168.178.100"` became 192168178100.
- **Cause.** CSV was searched for codes only while the column could be numeric, which a JSON string ends. The search of JSON strings omitted addresses.
- **Fix.** Both are searched, also for addresses, and the files are refused.
- **Cost.** One more pass over text columns, which the times in `sort-mixed-key-as-text.md` include.
- **Test.** `test_a_code_in_a_json_string_is_refused_beside_integers`.
