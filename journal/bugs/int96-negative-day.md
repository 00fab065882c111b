# INT96 timestamps with a negative day were misread, or refused for a wrong cause

- **Found by** a test of `sort` with a file of Spark.
- **Symptom:** timestamps of the year 290000 were refused for nanoseconds that they do not have. A negative day at midnight was
  accepted as another time.
- **Cause:** Spark's conversion overflows to a negative day and negative nanoseconds. Arrow decodes both as unsigned.
- **Fix:** the file is refused with that cause, and with the Spark option that avoids it. Reading the values would need a second
  decoder: after Arrow's conversion, they cannot be told from others.
- **Cost:** none. Such files are still not read.
- **Tests:** `test_sort_int96.py`.
