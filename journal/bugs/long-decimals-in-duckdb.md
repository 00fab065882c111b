# DuckDB read wrong amounts from decimals of more than 38 digits

- **Found by** an independent test of the clients.
- **Symptom:** `sort` widened two decimals to `decimal(40,2)`, and DuckDB 1.5.1 read 19.40 as 1.4e18. Exports and results had the
  same widths.
- **Cause:** DuckDB misreads a width above 16 bytes that is no multiple of 8. Of the precisions 39 to 76 in files of pyarrow
  23.0.1, it read only 56, 57, 75 and 76 correctly.
- **Fix:** the Parquet writer stores 24 or 32 bytes and keeps the declared precision, also in nested values. pyarrow derives the
  width from the precision, so Python's parts declare at least 56 or 75 digits; a restore takes the type from the manifest.
  Choosing another common type in `sort` would have left exports and results wrong.
- **Cost:** up to 7 more bytes for each such value before compression.
- **Tests:** `test_long_decimals.py`, with every precision.
