# An outage while a result stream was idle failed its next batch

**Found.** By an independent test of histories. `execute_many` over a queue saved a batch on a healthy
cluster, and then raised the connection error of an earlier outage.

**Cause.** The stream used up its retries although no result was awaited.

**Fix.** An idle stream that fails reconnects at the next subscription, with a new retry timeout.

**Cost.** None.

**Test.** `test_outage_of_an_idle_result_stream_is_no_error`.
