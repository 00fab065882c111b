# Parquet that other programs read correctly

The files held the right values, and the tests read them back whole with pyarrow or DuckDB. Other
ways of reading them gave wrong answers.

## Strings in Spark

`sort` wrote strings without a dictionary as `DELTA_LENGTH_BYTE_ARRAY`. Spark's vectorized reader
takes each length from the row's index in its output batch instead of its index in the page
(SPARK-52240), so it returns other strings or throws. `scripts/check-spark.py` on the output of 0.2.0
ends in `ArrayIndexOutOfBoundsException` in that reader of Spark 3.5.5. Its first version passed,
because it had a list column, and any such column sent the whole file to the library's writer.

It escaped because no test ran Spark. CI now checks the set of encodings, and the script checks that
set against Spark.

Such strings are now `PLAIN`, and Spark 3.5.5 reads all values of the script's 31 columns correctly,
including integers with `DELTA_BINARY_PACKED`, which stays. The cost was measured with
`scripts/compare-sort.py --rows 3000000 --cores 3 --baseline BINARY_OF_0.2.0` on a machine that was
loaded on its other cores. Times are the median and range of three alternating runs, and include the
changes below.

| Dataset | 0.2.0, seconds | Now | Output in MiB, 0.2.0 and now |
|---|---|---|---|
| `payments` | 1.28 (1.16 to 1.33) | 1.21 (1.17 to 1.28) | 146, 151 |
| `orders` | 0.95 (0.95 to 1.00) | 0.98 (0.95 to 1.19) | 43, 43 |
| `events` | 0.89 (0.80 to 0.89) | 0.92 (0.76 to 1.06) | 35, 35 |

No difference in time can be told from the noise. `DELTA_BYTE_ARRAY` with empty prefixes would keep
the lengths apart from the bytes as before; it was not built, since it could save at most 3% of one
dataset's bytes and fewer readers know it.

## Statistics

| Chunk | Was | Effect |
|---|---|---|
| Floats with NaN | Bounds of the other values | DuckDB orders NaN last and skipped it in `x > 5`; pyarrow skipped it in `is_nan` |
| A bound of over 4 KiB | The other bound alone | The absent one is read as an empty string |

Both are what the Parquet library writes. The test compared our statistics with the library's, and no
test read with a filter. Such a chunk now has its null count and no bounds.

There were three writers. The chunk encoder sees every value, so it omits bounds only where needed.
The library's file writer, used for a whole file if one column was a list or a wide decimal, can only
switch statistics off per column, which would have cost every string key its bounds. It now encodes
just those columns, one row group at a time into memory, and their chunks are copied into our file
with checked statistics. One writer remains, and flat columns beside nested ones get the faster
encoder. Floats inside nested values never have bounds, since the library does not say whether it saw
NaN. Python's export has only the per-column switch: its float, string and binary value columns have
no statistics, and its keys, which have no floats and at most 1 KiB, keep theirs.

## Types through `sort`

`sort` derived its Parquet schema from Arrow types, which lose UUID, JSON, ENUM, INTERVAL and the UTC
flag of a time on reading, and stored no Arrow schema, which alone carries durations, zone names and
extension types. An interval key was sorted by its little-endian bytes. The tests used only table
types and one list.

| Option | Outcome |
|---|---|
| Enable Arrow's extension types in the reader | Covers UUID and JSON only, and every step of the sort would have to unwrap them |
| Warn about each type | The output is still wrong for the next program |
| Sort plain types, and carry each column's declaration beside them | Chosen. The writer puts the input's logical type on each leaf, at any depth, and stores the Arrow schema |

Dictionary encoding is not restored: the files' dictionaries differ, so neither the index width nor the
order of categories holds for their union. Plain types also removed the internal errors on views and
dictionaries inside lists and structs, which polars writes by default.
