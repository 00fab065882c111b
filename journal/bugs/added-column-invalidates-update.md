# `add-column` made a saved `update` batch invalid

- **Found by** independent tests of the clients and of histories.
- **Symptom:** a repeated session exited with 4 forever, and never applied its further files.
- **Cause:** the limit of an assigned value was 64 KiB divided by the current number of byte columns.
- **Fix:** a column keeps the limit that it had when it was created or added. Records could already grow to the sum of these
  limits, so no bound changes.
- **Cost:** none.
- **Tests:** `test_saved_update_stays_valid_after_a_column_is_added`.
