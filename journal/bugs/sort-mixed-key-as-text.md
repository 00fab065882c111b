# `sort` still ordered some keys of numbers or dates as text

- **Found by** an independent test of the fix in `inference-stops-at-first-text.md`.
- **Symptom.** Keys with over 99% numbers or dates were sorted as text without a message.
- **Causes.** A later block counted as all text if it began with 65 texts, or had one value such as `+7`. And a block of only digits made the column one
  of codes, also without any code, as after `FALSE`, and whatever the other blocks held, such as dates.
- **Fix.** Every value of a key is counted, and an evenly spaced sample in other columns, where the count decides only a warning. A column of codes needs a code
  and only digits before it, and its later blocks are counted too.
- **Failed attempt.** Counting every value of every column took 4.2 to 4.5 s of user CPU time instead of 1.5 to 1.7, for 1,000,000 CSV rows with three text columns.
- **Cost.** That file takes 1.6 to 1.8 s by its integer key. By its key of MD5 digests it takes 3.4 to 3.7 s instead of 1.6 to 1.7. Each range is of three
  alternating runs on a loaded machine.
  An independent test of the fix measured 3.4 to 5.6 times the user CPU time for a key of UUIDs or URLs. Repeated in the same way with 3,000,000 rows:

  | CSV columns | Before, s | After, s |
  |---|---|---|
  | A key of UUIDs | 1.3 to 1.5 | 7.0 to 7.9 |
  | A key of URLs | 1.9 to 2.0 | 10.3 to 11.1 |
  | An integer key and three dates | 2.3 to 2.5 | 3.7 |
  | An integer key and codes such as 123-55-1234 | 1.3 | 1.8 to 2.0 |

  The cost is kept, because a sample of the key could miss its numbers again.
- **Tests.** `test_a_key_of_mostly_numbers_or_dates_is_refused_wherever_its_text_is`, `test_a_key_of_digits_with_a_code_in_another_file_is_text` and
  `test_numbers_after_leading_text_in_a_value_column_are_named`.
