# `execute_resumable` reported readable results as expired

- **Found by** an independent test of the clients.
- **Symptom.** After one batch's sum overflowed, it raised `ResultExpiredError`, often for an earlier batch whose result `read_result` then returned.
- **Cause.** It took every `InvalidInputError` of the stream for an ended result.
- **Fix.** Only the cluster's reason `no_results`, or its list of expired batches, means that. Other errors are `UnknownOutcomeError`, as in `execute_many`.
- **Cost.** None.
- **Test.** `test_resumable_job_reports_an_overflow_as_unknown_outcome`.
