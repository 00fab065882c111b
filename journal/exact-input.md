# Input is read exactly, or refused

## Problem

Tests with users' kinds of files found a series of wrong results that all had exit code 0. Earlier fixes had each added
a rule for one instance. The common cause is that a reader acted on less than its input stated, or resolved a doubt silently.
The constraint is that ordinary files must still load without an option.

## Decisions

| Wrong result | Chosen | Rejected |
|---|---|---|
| A delete by the `float64` of 2^53 + 1 removed the record 2^53 | A float from the end of its exact integers fits no integer or decimal column. Its usual text fits no integer column | Checking only keys: a rounded value is wrong too. Refusing every float whose spacing exceeds a decimal's unit: 0.1 would not fit `decimal(38,18)` |
| Sorting a CSV part again turned `"10"`, `"NA"`, `"1.50"` into `10.00`, null, `1.50` | The manifest's types replace inference | Taking quotes for a string type: writers also quote formatted amounts, which would then sort as text. Converting the part to typed columns at once: a text column of `1.200` would ignore `--decimal-separator` |
| `hour=10` was applied before `hour=8` | Each directory is ordered by its numbers or dates, and names that differ in one counter by its value. Other names keep text order | Digit runs by value everywhere: it puts `1.5` before `1.25`, `-2` before `-10`, and the hexadecimal `001a` before `0019`. The first fix did that whenever a directory's names differed in length, and so reordered fractions of seconds, ULIDs and `202401311200` |
| A partition of a Delta table was loaded with its removed files | Every ancestor of every file's real path is checked for the log of a table format | Reading the logs: five formats, with checkpoints and deletion vectors |
| Rows above a wider header were skipped as titles | The default is reversed: a line is skipped only if it has a form of a title | A third rule for what looks like a row |
| An ignored column of `3.5` made `1.200` 1.2 | An ignored column counts as a string column: it can raise a doubt, and remove none | Not surveying it: its `0,5` would no longer cause a refusal |
| Spark's legacy 0001-01-01 moved by two days | Refused if the footer shows that calendar and a value is in the affected range | Rebasing: timestamps need the zone tables of the writer's Java |
| A restore kept records that were inserted after the export | The table, or the exported range, must be empty. An export's first record batch shows that | Deleting the other records: a mistyped name would destroy a table. A range query: it takes a sequence number and a result |
| `--output s3://b/x` made the directory `s3:` | Every `DIR` option is checked before its command runs | A check where output directories are created, which was the first fix: it missed `--dir` |
| A producer failed inside a number, which was stored truncated | Piped CSV must end with a line end, after decompression | The same for files: editors omit it. The manual's advice to compress was wrong, since `gzip` ends its stream properly |
| Two stray quotes on nearby lines merged rows | Refused if each line is exactly a row, the value is not prose, and its chunk has no other quoted value | Refusing from two lines always: a large file of reviews has such a value by chance |

Copying the fields outside the key from CSV to CSV was considered, and not built. `1.200` from a file with semicolons would
change its meaning in a part with commas, and so would `""` from a file that quotes every field.

[bugs/csv-row-of-nulls.md](bugs/csv-row-of-nulls.md) has the row of only nulls.

The first version of these checks refused valid files: `Total: 1,234 rows` above a header with semicolons, the value
`"Paid 1,200 EUR\nrest 3,400 EUR"`, a single `d=01-02-2024` directory, and a legacy date in an ignored column.
It also compared the ranges of exports only for equality; they are now intersected as encoded keys.

## What remains

[ambiguous-text.md](ambiguous-text.md) later narrowed the last four.

- A pipe that ends between two lines equals a complete one.
- `Ann,shop`, an empty line and then a wider header equal the title `Currency,EUR`.
- Stray quotes around two or three lines, in a file that has other quoted values, are valid RFC 4180.
- A CSV part without its manifest has inferred types.
- A counter after a digit and a point, as in `2024-01-31.10`, equals a fraction and keeps text order.

## Cost

4 million payments of 5 columns, 183 MB of CSV, on 3 cores of a machine with a load average of 60 to 70. The command's CPU
seconds are the median and range of five alternating runs. No difference exceeds the noise.

| Command | 0.3.2 | With these checks |
|---|---|---|
| `submit` of CSV | 2.79 (2.50 to 2.91) | 2.85 (2.54 to 3.01) |
| `sort`, CSV to Parquet | 6.61 (6.19 to 6.72) | 6.58 (6.31 to 6.65) |
| `sort`, CSV to CSV | 10.85 (9.65 to 11.66) | 10.41 (10.19 to 11.12) |
| `sort`, Parquet to Parquet | 1.62 (1.33 to 1.82) | 1.67 (1.22 to 2.07) |
