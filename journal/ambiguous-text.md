# Text with two readings is refused if the file supports the second

## Problem

[exact-input.md](exact-input.md) left several misreadings as "equal to a valid file". That is true of the few bytes in question, but the rest of the file
usually says which reading is likely. A refusal needs no certainty, only a remedy, and must be rare for ordinary files.

## Decisions

| Misreading | Evidence now used | Rejected |
|---|---|---|
| Two stray quotes merge two or three rows | Read as rows, the lines have numbers, dates or identifiers in the same other columns. Only another value with a line break outweighs that; before, any quoted value did | Refusing every value whose lines have the header's field count: `1,"Ann\n5, Main St"` is an ordinary address |
| `Ann,shop` above an empty line is skipped as a title | A labelled value is a title only if it has text where the first rows have numbers or dates, so that it cannot be one of them | Refusing all labelled values, which statements of banks have. Counting identifiers as numbers: `admin` may be a key among `user1` and `user2` |
| Every row has an unquoted comma and an empty last field | The header is narrower than the rows, and each of the first 1,000 has `text, text` or `6,50` | Refusing every file whose rows alone end with a delimiter: the manual accepts those |
| `1.10` and `1.1`, or `"1,10"`, become numbers | A writer of numbers pads all fractions or none, so `1.10` beside `1.1` is suspect. So is a decimal comma in a file delimited by commas. One value such as `1.05`, `-2` or `$1.50` clears the column | Inferring `string`: small files of typed amounts would sort as text without an error |
| A part without its manifest loses its string types | In a file with a part's name and a quoted header, a quoted value without a comma is a string | The same for any name: R and pandas quote dates, which would become text |
| `2024-01-31.10` precedes `2024-01-31.9` | A date has no fraction. Seconds have one, unless it ends with a zero. Other names are refused if the two orders differ | Counter order always: it reorders fractions of seconds |

## Numbers

Against 0.7.0, with `sort`:

| Files | 0.7.0 refuses | Now |
|---|---|---|
| 300 random files of 2 to 5 columns with an integer key, and two stray quotes 1 or 2 lines apart | 138 | 300 |
| 300 such files from Python's `csv`, with addresses, reviews and amounts of 2 or 3 lines | 0 | 0 |
| 160 files: spellings of two samples as people and spreadsheets save them, and public card payments | 11 | The same 11; the others give equal output |

The random files and the rules have one author, so the first two rows are optimistic. The 11 files of csv-spectrum also give equal output.

`sort` of 3 million rows, 138 MB, on 2 cores of a machine with a load average of 120 to 130, took 5.25 CPU seconds (4.64 to 5.68) against 5.11 (4.38 to 5.72) with 0.7.0, as the
median and range of nine alternating runs. An earlier five gave 5.20 (4.85 to 5.38) against 4.82 (4.79 to 5.22). One of its five columns remains a possible label to its last row, which is the worst case.

## Most of it was undone

An independent test then wrote files as other people save them, and 0.7.0 had read each correctly. The numbers above had missed them, because the files and the rules had one author.

| Ordinary file that was refused | Now |
|---|---|
| `Report date,2024-01-31` or `Currency;EUR` above text columns, or above no rows, so that a feed failed on a day without payments | Undone. The rows say nothing about a title that fits them |
| `1001,25,Ann,` in every row | Numbers no longer count. Only words such as `Smith, Jones` do, beside a delimiter without a space |
| `1,"Refund` above `12,50 EUR"` | The value needs a delimiter that prose lacks, and any other quoted value in its MiB outweighs the evidence, as in 0.7.0 |
| `"12,50"` beside `"3,99"`, and `12.5` beside `3.90` | Undone. Refusing only texts of equal value was rejected too: typed amounts have both `2.5` and `2.50` |

## What no reader can tell

Each of these equals, byte for byte, an ordinary file that must load. `test_malformed_csv_without_evidence_is_refused` has them as expected failures.

- Stray quotes around two or three rows whose other columns are all plain text, whose delimiters stand between digits, or beside another quoted value.
- `Smith,Jones` without a space, or `6,50`, in every row, with an empty last field. The same holds for any unquoted comma if only the header ends with a delimiter.
- A short row of text above an empty line and the header.
- Labels and lists that are numbers, such as `1.1`, `1.10` and `"1,10"`. They gain zeros and sort by value, so the first two become equal.

A renamed or piped part is a CSV file like any other.

**A pipe that ends between two lines.** `printf 'k\n1\n'` and a producer that fails after those bytes give their reader the same results of `read`. The kernel
reports the end when the last writer closes, whatever its exit status, and only the producer's parent, the shell, learns that status. A compressor
in between is such a reader too, so it writes a valid end marker. A compressed stream that is itself cut is already refused. Only an end marker from
the producer can tell, which Arrow IPC and Parquet have and CSV and JSON Lines do not.
`test_piped_csv_of_a_producer_that_fails_between_lines_is_refused` is expected to fail.
