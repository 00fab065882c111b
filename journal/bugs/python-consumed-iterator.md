# A stream that Python had already read was saved as an empty batch

- **Found by** an independent test of the clients.
- **Symptom.** After a failed `submit` of Polars' `collect_batches()`, the repeated call was acknowledged with no operations.
- **Cause.** The client remembered its own reader of the stream, not the caller's object.
- **Fix.** It remembers each stream object that is an iterator, and refuses it the second time. It refuses another object without a length if it had rows and now has none.
- **Not chosen.** That second rule for objects with a length: a DuckDB relation over a staging table does that in ordinary use.
- **Limit.** An object with a length, or without weak references, is read again.
- **A partly read stream.** A second test showed that a retry saved 600 of 1,000 rows after the source had failed. The client now keeps the first message of a read that fails,
  up to 1 MiB, and accepts that object again only if it starts with the same rows. A single-use stream that repeats these rows where it continues is not detected.
  `test_rest_of_a_partly_read_stream_is_refused` and `test_rescannable_stream_is_read_again` show it.
- **Cost, still open.** A rescannable stream without a length is refused once it has become empty, or after a read that failed before its first row: `test_rescannable_stream_is_accepted_after_any_read`.
  Its reads equal those of the single-use streams in the other tests, so accepting it would save those as empty or partial batches. An extra read as a probe was not built:
  it would take rows from a stream that drains a queue. The error names the workaround.
- **Test.** `test_stream_that_was_already_read_is_refused`.
- **Not this client's.** After `fetchone()`, a DuckDB relation of 5,000 rows gives 2,952 also to `pa.table`. Its stream equals that of a shorter relation.
