# Batch functions that shared a DuckDB connection gave empty batches

- **Found by** an independent test of the clients.
- **Symptom.** In 1 of 20 calls, `submit_many` acknowledged four batches with a quarter of their rows. The others raised DuckDB's error.
- **Cause.** Functions are pipelined, so they run concurrently. DuckDB ends a connection's reader without an error at its next query, which
  the client cannot tell from the end of the rows.
- **Not changed.** Reading one function's rows at a time would end the documented pipelining of large batches; it was not tried.
  `docs/python.md` now says that functions must be independent. `max_in_flight=1` also avoids it. There is no test.
