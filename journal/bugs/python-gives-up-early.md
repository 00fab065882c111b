# Python skipped retries of result reads and confirmations

**Found.** By an independent test of the clients. A result read failed 0.2 s into an outage if it had survived
another one a minute earlier. With one gateway down, 1 of 6 results stayed unconfirmed.

**Cause.** Only a complete result renewed the retry timeout, and a confirmation was sent once.

**Fix.** A working stream renews the timeout. Confirmations are retried like other calls, in requests of at
most 4,096 sequence numbers, and other releases try up to four gateways.

**Cost.** During an outage, `execute` may return its result up to `retry_timeout` later.

**Test.** `test_working_result_stream_renews_the_retry_timeout`, `test_confirmation_is_retried`,
`test_sequences_may_be_many_numpy_integers`.
