# An export's message exceeded 4 MiB

- **Found by** an independent test of requests at their limits.
- **Cause.** Exports left 2.25 MiB for a message's last row, but small values and an added `fixed_binary` column take a row to 2.47 MiB. Only result streams checked each row.
- **Fix.** Exports and streams of changes make the same check.
- **Test.** `test_largest_record_fits_a_message_after_another`.
