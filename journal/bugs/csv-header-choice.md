# The wrong line or delimiter was taken for the CSV header

Found by an independent test of file input.

| Input | Result |
|---|---|
| `cat deletes.csv inserts.csv`, the second with more columns | The first header and its rows were skipped as titles, and the batch was acknowledged |
| A TSV with an unnamed index and one column | Read as one comma-separated column |
| A title with the key's name | Taken for the header: whole lines were sorted, or the file was refused |

**Cause.** The line with most expected names won, and a tie kept the first line and the comma. Lines
above it counted as rows only if they were as wide.

**Fix.** A tie goes to the delimiter that yields more fields, and to a wider later line. A line above the
header that has rows below it is another header, and the file is refused, if it has two column names, or
one and no empty line before the header. Refusing every line with one column name was rejected: bank
statements start with `Currency;EUR`. A test of the fix found tables that an empty line still hid. A line is
now also a header if a number stands below its column name, if it has several names and as many expected
ones as the header, or if it has one name and several rows.

**Cost.** Such a title block without an empty line after it is now refused.

**Test.** `WholeInputTest.RefusesATableAboveAWiderHeader`, and `test_header_is_found_by_its_width` in
`tests/cluster/test_exact_input.py`.
