# Input that changed or ended early was taken as complete

Found by an independent test of the clients' edge cases, and the last row by the library audit.

| Input | Result | Cause | Fix |
|---|---|---|---|
| A file rewritten in place during `submit` | 1.3 of 5 million rows were acknowledged, the last with a cut value | A short read counted as the end | Every read is followed by a comparison of inode, size and modification time |
| A Parquet file replaced during `sort` | Rows of both versions | Each split opened the path again | The same comparison at each open. Readers that overlap share one descriptor |
| The IPC stream of a killed producer | 4,000 of 10,000 rows were acknowledged | The end of the input counted as the end-of-stream marker | The marker is required |
| Concatenated Parquet files, the last with over 1 MiB that its footer does not reference | The first file's rows were omitted | The search for the boundary covered 1 MiB | It covers every possible offset |

A write that keeps the size and falls into the same timestamp tick as the previous write is not seen.
Uncompressed text from a pipe has no end marker to check.

**Cost.** One `fstat` per read; not measured. Streams whose writer was never closed are refused.

**Test.** The last four tests of `tests/input/whole_input_test.cc`.
