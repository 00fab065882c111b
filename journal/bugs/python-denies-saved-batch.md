# Python errors said that nothing was applied of a saved batch

**Found.** By independent tests of the clients and of histories. `execute` raised `RefusedError` or
`AccessDeniedError` while it read the result. After a lost acknowledgement, the retry raised the exception of
the batch's function, or `InvalidInputError` if the table had been created again.

**Cause.** An error's class described the last call, not the batch.

**Fix.** After the acknowledgement, errors become `UnknownOutcomeError` or stay `ResultExpiredError`, and
carry `sequence`. A failed repetition of a batch that `open_session` shows to be saved is
`UnknownOutcomeError`, and so is an `InvalidInputError` or `RefusedError` from `on_acknowledgement`.
Exceptions of the caller's function are kept apart from those of the call, so a `BuftreeError` among them is
not retried.

**Cost.** Programs that caught `RefusedError` for these cases now see `UnknownOutcomeError`.

**Test.** `test_result_error_reports_the_saved_batch` and the four tests after it in `test_python_faults.py`.
