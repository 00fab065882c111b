# `submit_atomic` was acknowledged without one table's rows

- **Found by** an independent test of the clients.
- **Symptom.** With two functions on one DuckDB connection the first table got none of its 10,000 rows. With one reader for two tables the second got none.
- **Cause.** `combine_batches` opened every reader before it read any, and DuckDB silently ends a reader at the next query. It also read a shared reader twice.
- **Fix.** `read_atomic_batch` copies each table's rows before it opens the next: tables first, then open readers, then functions, since each
  kind can invalidate the earlier ones. Tables that share a reader share its copy.
- **The same kind, found by reading.** A reader that an earlier call had read, as in a retry with the same arguments, was acknowledged as an empty batch.
  The client now remembers the readers that it has read, by weak reference, and refuses them.
- **Limit.** A reader that ended before the client got it, such as the first of two open on one DuckDB connection, equals an empty one.
- **Cost.** The 32 MiB above which a copy moves to a file now apply to each table of the batch. Not timed.
- **Tests.** `test_every_method_applies_every_operation`, `test_atomic_batch_reads_an_open_reader_before_it_calls_a_function` and
  `test_consumed_reader_is_refused` in `tests/cluster/test_python_inputs.py`.
