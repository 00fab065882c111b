# CSV output changed spellings, and hid null rows

- **Symptoms.** A sort from CSV to CSV wrote `$1,200.5` as `1200.50`. The nulls of a single string column were empty lines, which every reader
  skips, and `sort` too without the manifest.
- **Fix.** A column whose type is inferred carries its text through the sort beside its values, and the part gets the text. The manifest marks it
  `is_verbatim`, so that it is inferred again. Arrow's writer quotes every string, so `FormatCsvRows` now writes the lines. A null of a single string
  column is refused.
- **Rejected.** Refusing every changed spelling would refuse `1.5` beside `1.25`. Stating the column as `string` would make a second sort put 10
  before 9. Reading empty lines as nulls would add rows to other programs' files.
- **Trap.** The output has commas as delimiters, so it loses the evidence that `1.234` is an integer. That spelling is refused without `--normalize`.
- **Tests.** `tests/cluster/test_csv_output.py`.
