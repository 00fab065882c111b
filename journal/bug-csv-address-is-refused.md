# A valid CSV value whose lines end with commas is refused

- **Found by** an independent test of the detection of stray quotes.
- **Symptom.** A file with two columns and a quoted address of four lines, three of which end with a comma, is refused. 0.2.0 read it.
- **Cause.** `src/input/csv_syntax.cc` ignores trailing delimiters when it tests whether the lines inside quotes look like rows.
- **Fix.** Open; none was attempted.
- **Test.** `tests/cluster/test_known_issues_csv.py`, expected to fail.
