# `--date-order mdy` swapped the dates with points of another file

- **Found by** a second independent test of the clients.
- **Symptom.** Following the advice for `02/01/2024` turned the `01.02.2024` of a second file into 2 January.
- **Cause.** The option applied to every separator, although dates with points are otherwise day first.
- **Fix.** With `mdy`, such a date is refused if both orders fit. Reading it day first would silently change files that do put the month first. Those now need slashes.
- **Test.** `test_month_first_order_swaps_no_date_with_points`.
