# Batch functions that shared a DuckDB connection gave empty batches

- **Found by** an independent test of the clients.
- **Symptom.** In 1 of 20 calls, `submit_many` acknowledged four batches with a quarter of their rows. The others raised DuckDB's error.
- **Cause.** Functions are pipelined, so they run concurrently. DuckDB ends a connection's reader without an error at its next query, which
  the client cannot tell from the end of the rows.
- **Fix.** A function is in flight alone, as a reader is. It is called once the earlier batches are saved, and the iterable is resumed once its
  own batch is saved.
  A reader that ends after its pipeline has ended gets no commit marker, since the caller may have used the connection again.
- **Second symptom**, from another independent test. With one gateway down, a retry called a function while its abandoned attempt still read the same
  file, and the batch was acknowledged without some rows. A function's attempt now ends before its retry.
- **Not chosen.** Calling the next function once the previous reader has ended would keep the pipeline full. But a retry calls a function again,
  at a time when the iterable, or a function of the abandoned attempt, may be using the connection.
- **Cost.** Functions are no longer pipelined, so each waits for one commit; not measured. Tables and record batches are pipelined as before.
- **Cost for programs of 0.3.1.** A function that waits for a later function, or for its iterable to be resumed, now deadlocks. Resuming after a timeout would
  truncate the reader of a slow query again. `test_known_issues_clients.py` has the expected failure.
- **Limit.** The client cannot order the body of a loop over `execute_many`, or other threads, against a reader.
- **Tests.** `test_batch_functions_and_their_iterable_may_share_a_connection` and `test_reader_that_ends_after_its_pipeline_is_not_committed`.

Superseded by [a redesign](../python-calling-thread.md), whose tests replace the expected failure.
