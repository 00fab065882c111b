# Python retried a slow refusal once for each gateway

- **Found by** reading the code, after an independent test saw a delete on a full disk refused after 124 s.
- **Symptom.** A gateway waits 60 s before it refuses such a delete, and `retry_timeout` starts at the first failure, so two tries are as
  documented. But with 16 addresses of a scripted gateway, the client made 17.
- **Cause.** Every gateway got a retry, however long that took.
- **Fix.** That minimum applies only for 60 s after the first failure.
- **Cost.** With many gateways that fail slowly, a call can end before it has tried each.
- **Test.** `test_slow_refusals_end_after_the_retry_timeout`. It was not repeated on a full disk.
