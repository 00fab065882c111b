# Type inference ignored the values after a column's first text

- **Found by** an independent test of the clients.
- **Symptoms.** `sort` ordered 10,000 numbers as text without a message, if an earlier file had only `pending` in the key. And it wrote the
  JSON string `"01067"` as 1067 beside a Parquet column of integers.
- **Cause.** `TextTypeInference` examined only the block that made a column a string column, and never took a JSON string for a code.
- **Fix.** A column that starts with text is a mixture if numbers and dates outnumber its text in all blocks and files.
  All JSON strings are searched for codes. `text-key-with-numeric-run.md` has the first attempt.
- **Cost.** About 65 more values are classified in each block of a text column; not measured. That limit was a bug: see `sort-mixed-key-as-text.md`.
- **Tests.** `test_a_key_of_numbers_after_a_file_of_text_is_refused` and `test_a_code_in_a_json_string_is_refused_beside_integers`.
