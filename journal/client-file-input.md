# Reading text files without changing a value

## Problem

Card numbers have 19 digits, amounts are exact decimals and codes have leading zeros. Arrow's CSV and
JSON readers infer int64 or float64, and their streaming forms infer from the first block alone.
Either can change a value without an error.

## Options

| Option | Outcome |
|---|---|
| Arrow's readers with their own inference | Rejected for the reasons above. |
| Arrow's readers with every column declared a string | The JSON reader rejects a number in a string column. The CSV reader ends an unclosed quote at the end of the file, so the remaining rows can become one value. |
| Arrow's block parsers, driven directly | Chosen. Both return each value's spelling, on the calling thread. |

Spellings are rewritten to one standard form, and then pass through the same `ConvertColumn` as the
gateway uses. Inference uses the same rewriting, and `create-table --from` then reads the file as
`submit` would, so a table that it creates accepts its file.

The header is found by the column names that are expected: the table's, or those of `--key`. That
also settles the delimiter and any title lines, with no statistics over the data.

## What was wrong at first

A three-row file was saved in 74 ways and taken through `submit` and `export`. Two gave a different
result without an error:

- With every field quoted, a null became an empty string. `""` is now null if the first block has no
  unquoted field and has a quoted number. Treating `""` as null everywhere was rejected, because it
  loses the empty strings that Arrow and PostgreSQL write.
- With a space after each delimiter, strings kept that space. It is now removed if the header has it.

Arrow converts Parquet's INT96 timestamps to nanoseconds without an overflow check, so the reader
scans such columns first and chooses the unit.

## Cost

5M payment records with 8 columns, on a machine with a load average near 90 on 32 cores, one run each:

| Command | Client CPU | Peak memory |
|---|---|---|
| `submit`, Parquet (287 MB) | 2.5 s | 103 MiB |
| `submit`, CSV (539 MB) | 8.5 s | 62 MiB |
| `submit`, JSON Lines (1M records, 192 MB) | 3.6 s | 60 MiB |
| `create-table --from`, CSV (two passes) | 14.9 s | 130 MiB |

Those figures are for one thread.

## Several threads for one file

Only finding the row boundaries is sequential. Parsing and conversion depend on earlier rows in two
ways: errors name a row, and a column's decimal separator or inferred type is learned on the way. Both
are rare events, so chunks of 1 MiB are processed speculatively, and one that fails or changes the state
is processed again in its turn (`BlockMapper`). The results are those of one thread by construction.
Merging the states of independent chunks was rejected, because every rule would need a second form.

`create-table --from` on 333 MB of CSV, three alternating runs at a load average of 150 to 200 on 32
cores: 5.4, 8.7 and 10.0 s before, and 3.6, 4.7 and 6.8 s after, for 8 to 41% more CPU time. It was not
measured on an idle machine. The check for repeated keys is still sequential.

## Text among numbers

The same kind of variants, taken through `sort`, showed one silent surprise: a single `Total`
makes a column text, so 10 sorts before 9. Refusing every column that has both numbers and text
would refuse merchant names such as `76` and short hexadecimal ids. So `sort` refuses a key, and
`create-table --from` warns, only if most values of the block look like numbers or dates.

Of the 57 files of `apache/parquet-testing`, `sort` reproduces 49. Seven have only nested columns, which
cannot be a key, and one has INT96 timestamps that no unit holds.

## Wrong answers of 0.2.0, and how they escaped

Each has a test in `tests/cluster/test_text_input.py` that fails on 0.2.0.

| Input | Cause | Why no test saw it | Now |
|---|---|---|---|
| A NUL byte in a quoted value merged two rows | Arrow's SSE4.2 filter stops at a NUL and misses the closing quote (apache/arrow#50481). Its chunker has the same filter | The filter starts only after thousands of long fields. The corruption test had two rows and no NUL | Chunks with a NUL are escaped before Arrow parses them |
| `-3.000` in a German statement was -3 | `1.234` had a point unless an *earlier* value of the column showed a comma | Every test of that format had a value with cents | `InputSurvey`, below |
| The JSON number `2.125` was 2125 | JSON numbers went through the rewriter for CSV | No test combined JSON with a decimal comma | They bypass it |
| `"op": "none"` was an insert | The null words were applied to `op`, and a null `op` stood for an absent one | The two rules were tested separately | Only an absent `op` is an insert |
| Times with a zone name were sorted as text | The check for dates among text used the date parser, so it missed what the parser missed. It skipped JSON strings | Its tests used the forms that it listed | `FindTimeShape` matches tokens, independently of the parser |
| Rows of `""` were dropped, and `""` in our own output became null | Two heuristics for spreadsheets ignored quotes and column types | Our CSV output was never read back, and every test file had an unquoted number | Quoted fields are values. `""` is null only if a column that does not hold strings is quoted too |
| `--ignore-column _v` dropped `v` | Each column was matched against the option, without regard to the other columns | No test had two similar names | An exact name in any file of the command wins |
| The card number `4.53201E+15` was stored as 4532010000000000 | The conversion is exact, but a spreadsheet had rounded the number | Tests had only short numbers with exponents | That spelling fits only floats |
| `sort` made amounts text without a warning | Only `create-table` printed it | `sort` was tested for keys only | Both print it |

Options for `1.234`:

| Option | Outcome |
|---|---|
| Always refuse it, as `1,234` | Rejected: it refuses ordinary files with rates or weights of three decimals. |
| Scan every file before converting it | Rejected: `submit` would parse clean files twice. |
| Let a semicolon decide for the comma | Rejected: Swiss files have semicolons, `31.01.2024` and a decimal point. |
| Read ahead at the first ambiguous value of a column | Chosen. That costs one chunk per file, and more only if the file suggests a comma. Other columns can make a value ambiguous but never decide for the comma, since `1,2` may be a list. |

Refusing NUL bytes would have been simpler than escaping them, but `sort` writes them, and must read its
own output. Zone names are refused and not mapped: `PST`, `CST`, `IST` and `BST` each name several zones.

Clean files are not slower. `create-table --from --dry-run` on DuckDB's output of 8 payment columns, one of
them a rate such as `1.234`; 2 cores, load average near 60, CPU seconds of three alternating runs:

| File | 0.2.0 | After |
|---|---|---|
| CSV, 2M rows, 152 MB | 3.94, 3.79, 3.67 | 3.96, 3.77, 3.45 |
| JSON Lines, 0.7M rows, 106 MB | 3.18, 3.52, 3.85 | 4.06, 2.92, 3.11 |

CSV still cannot hold a row of only nulls, which looks like a spreadsheet's empty row, and `sort` infers
numbers from strings of digits unless `--text-column` names them.

## Syncing result files

Each result file took two syncs on the thread that reads the stream. They now go to `FileCommitter`,
which syncs all waiting files and then their directory once. 3,000 batches of two operations, at the same
load: 22, 30 and 46 s before, and 13, 24 and 29 s after. What remains was not profiled.
