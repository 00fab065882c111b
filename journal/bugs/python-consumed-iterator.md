# A stream that Python had already read was saved as an empty batch

- **Found by** an independent test of the clients.
- **Symptom.** After a failed `submit` of Polars' `collect_batches()`, the repeated call was acknowledged with no operations.
- **Cause.** The client remembered its own reader of the stream, not the caller's object.
- **Fix.** It remembers each stream object that is an iterator, and refuses it the second time.
- **Not chosen.** Refusing any object that had rows and is now empty: a DuckDB relation over a staging table does that in ordinary use.
- **Limit.** An object that is no iterator, or has no weak references, is read again.
- **Test.** `test_iterator_that_was_already_read_is_refused`.
- **Not this client's.** After `fetchone()`, a DuckDB relation of 5,000 rows gives 2,952 also to `pa.table`. Its stream equals that of a shorter relation.
