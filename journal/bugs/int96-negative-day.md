# INT96 timestamps with a negative day were misread, or refused

- **Found by** a test of `sort` with a file of Spark.
- **Symptom:** timestamps of the year 290000 were refused for nanoseconds that they do not have. A negative day at midnight was
  accepted as another time.
- **Cause:** Spark's conversion overflows to a negative day and negative nanoseconds. Arrow decodes both as unsigned.
- **First fix:** the file was refused with that cause. After Arrow's conversion, such values cannot be told from others.
- **Fix:** a file that is read in microseconds has its INT96 pages rewritten before Arrow decodes them, by the wrapper that
  [DuckDB's deltas](duckdb-32-bit-deltas.md) use. Days beyond the range of microseconds, which Arrow would wrap, are refused.
- **Cost:** a copy of those pages, only in files with a year outside 1678 to 2261.
- **Tests:** `test_sort_int96.py`, with Spark's arithmetic on dictionary pages and both versions of data pages.
