# Some Parquet files of DuckDB's version 2 are refused

- **Found by** an independent test of the clients.
- **Symptom.** A file that DuckDB 1.5.1 wrote with `PARQUET_VERSION V2` and a column of 32-bit hashes ends with exit code 2 and "InitBlock EOF".
  pyarrow fails alike, and Polars reads it.
- **Cause.** Arrow's decoder of `DELTA_BINARY_PACKED`, which both of our readers use, rejects the pages. The likely reason, not verified, is that DuckDB
  computes the deltas in 64 bits.
- **Resolution.** The error names the option. Reading these files needs a decoder of our own, also for nested columns. Nothing is stored, and DuckDB's default version is read.
- **Test.** `test_error_for_32_bit_deltas_of_duckdb_names_the_option`.
