# `execute` cancelled a result that it could not hold

- **Found by** an independent test of the clients.
- **Symptom.** With a string column above 2 GiB, `execute` raised `ArrowInvalid` without a sequence number, and `buftree results` found no result.
- **Cause.** Only a `BuftreeError` counted as a failure to read the result. Any other exception counted as the caller's abandonment of it.
- **Fix.** Arrow's exceptions and `MemoryError` become `UnknownOutcomeError` with `sequence` too. Others, such as one from a signal handler, still propagate unchanged.
- **Cost.** The result stays pinned until it is confirmed, cancelled or expired.
- **Test.** `test_result_that_is_too_large_for_the_client_stays_readable`.
