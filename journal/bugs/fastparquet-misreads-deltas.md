# fastparquet read wrong integers from the output of `sort`

- **Found by** an independent test of the clients.
- **Symptom.** pandas with `engine="fastparquet"` returned 4,997 wrong values of 5,000 without an error. pyarrow read them correctly.
- **Cause.** The file was valid, but that reader's 64-bit buffer overflows on deltas of more than 28 bits.
- **Fix.** A column chunk has the delta encoding only if all its deltas lie within 28 bits. fastparquet then read that file correctly, and random
  columns of 10 to 40 bits with 1 to 100,000 rows.
- **Cost.** The output for 1,000,000 rows of five columns, one of them such integers, grew from 24.7 to 25.4 MB.
  An independent test of the fix found a worse case, since one wide delta makes its whole chunk plain. 3,000,000 timestamps that restart for each of 30 keys
  take 7.3 MB instead of 19 KB if they are regular, and 9.2 instead of 6.9 MB with jitter. An encoding for each page could reduce that, and was not tried.
- **Test.** `test_sort_writes_only_deltas_that_fastparquet_reads_correctly` checks the encoding, since the test environment has no fastparquet.
