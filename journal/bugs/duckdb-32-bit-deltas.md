# Some Parquet files of DuckDB's version 2 were refused

- **Found by** an independent test of the clients.
- **Symptom.** A file that DuckDB 1.5.1 wrote with `PARQUET_VERSION V2` and a column of 32-bit hashes ended with exit code 2 and "InitBlock EOF".
  pyarrow fails alike, and Polars reads it.
- **Cause.** DuckDB computes the deltas of `DELTA_BINARY_PACKED` in 64 bits, and Arrow's 32-bit decoder rejects those that need more than 32.
- **Fix.** Arrow's 64-bit decoder reads the same encoding. In a file of DuckDB, such pages are decoded with it and passed on as plain pages, below both of our readers, so nested columns work too.
  The first assessment, that this needs a decoder of our own, was wrong. The hint in the error is removed.
- **Cost.** One more copy of those pages; not measured.
- **Test.** `test_32_bit_deltas_of_duckdb_are_read`.
