# A stream that Python had already read was saved as an empty batch

- **Found by** an independent test of the clients.
- **Symptom.** After a failed `submit` of Polars' `collect_batches()`, the repeated call was acknowledged with no operations.
- **Cause.** The client remembered its own reader of the stream, not the caller's object.
- **Fix.** It remembers each stream object that is an iterator, and refuses it the second time. It refuses another object without a length if it had rows and now has none.
- **Not chosen.** That second rule for objects with a length: a DuckDB relation over a staging table does that in ordinary use.
- **Limit.** An object with a length, or without weak references, is read again. So is the rest of a partly read one that is no iterator.
- **Test.** `test_stream_that_was_already_read_is_refused`.
- **Not this client's.** After `fetchone()`, a DuckDB relation of 5,000 rows gives 2,952 also to `pa.table`. Its stream equals that of a shorter relation.
