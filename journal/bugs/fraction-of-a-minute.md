# A fraction of a minute was read as one of a second

- **Found by** an independent test of the clients.
- **Symptom.** `2024-01-31 09:30.5` became 09:30:00.5.
- **Cause.** `AppendTime` filled in the missing seconds, and then appended the fraction.
- **Fix.** Such a time is not recognized. It may mean 09:30:30, or a spreadsheet's minutes and seconds.
- **Test.** `test_a_fraction_of_a_minute_is_not_read_as_seconds`.
