# A repeated Python call lost rows to the upload of the call before it

- **Found by** an independent test of the fix in `python-dependent-batch-functions.md`.
- **Symptom.** After an error in the body of `execute_resumable` or Ctrl-C, a program repeated the call at once. A batch was acknowledged with
  136,464 of 200,000 rows. An iterator that was not closed had the same effect.
- **Cause.** The cancelled upload's thread still fetched from the function's cursor, on which the new call had run its query again.
- **Fix.** A call that ends early waits for its reader or function and releases the reader, and a pipeline also waits for an iterable that has yielded one.
  After 5 s it returns anyway, and later readers and functions wait instead for a function that is the same or has the same table. They are refused after
  `retry_timeout`. `execute_resumable` stops an open pipeline of its session.
- **A regression of that fix**, found by another independent test: sessions of one name in two clusters waited for each other, and the second could be refused.
  An upload that is not cancelled now precedes only those of clients with a gateway address in common.
- **Not chosen.** Waiting only in the next upload misses a query that the caller runs before it. Waiting without a timeout would hang on a reader
  that is blocked on a queue.
- **Cost.** An error, Ctrl-C or `close` can take 5 s longer.
- **Limit.** A plain reader or an iterable that is still in one call after those 5 s can interfere with a later use of its cursor. The client cannot
  stop a thread, or tell which objects share a cursor. `test_known_issues_clients.py` has the expected failure.
- **Tests.** `test_python_repeated_calls.py`.

Superseded by [a redesign](../python-calling-thread.md), whose tests replace the expected failure.
