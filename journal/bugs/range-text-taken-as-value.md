# `export --range` took a second bound or quotes as part of a string

- **Found by** an independent review of the fixes of the clients.
- **Symptom.** `--range country=DE,end_country=FR`, `country='DE'` and `country=` exported no record, and `--filter 'country not in DE FR'` every record, with exit code 0.
- **Cause.** The value was all text after `=`. The only value of `in` could have spaces.
- **Fix.** `--range` parses its value as `--filter` does. A list without a comma needs quotes if it has a space.
- **Cost.** Such strings need quotes.
- **Tests.** `test_range_has_one_value_per_option` and `test_unquoted_syntax_is_not_a_string`.
