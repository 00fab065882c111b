# The iterable of an ended loop truncated the reader of the repeated call

- **Found by** an independent test of the fix in `python-repeated-call-overlaps-upload.md`.
- **Symptom.** A loop's body failed while its generator worked for 0.5 s before a DuckDB query. The job was repeated at once, and succeeded with at most
  686,080 of 5,000,000 rows.
- **Cause.** A closed pipeline waited for its iterable only if that had already yielded a reader or function. `execute_resumable` stopped an open pipeline of
  its session under the same condition, and never waited for its iterable.
- **Fix.** Both wait for every iterable. A resumable pipeline stays registered until its iterable's thread has ended.
- **Not chosen.** Waiting only before the next upload misses a query that the caller runs before its call.
- **Cost.** Ending a loop whose source is blocked, as on an empty queue, takes 5 s. The limit after those 5 s remains.
- **Test.** `test_repeated_job_starts_after_the_earlier_iterable`.
