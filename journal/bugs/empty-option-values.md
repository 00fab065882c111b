# An option with an empty value selected its default

- **Found by** an independent test of the clients.
- **Symptom:** `export --since ""`, as from an unset variable, wrote a full export with exit code 0.
- **Cause:** CLI11 converts an empty value to an absent optional or an empty list, and after `--name=` it takes the next argument
  as the value. Only six options had a check of their own.
- **Fix:** every command refuses both forms before it runs, and the six checks are gone.
- **Cost:** `--columns ""` is refused too; name a key column to get only the key.
- **Tests:** `test_option_with_an_empty_value_is_invalid`.
