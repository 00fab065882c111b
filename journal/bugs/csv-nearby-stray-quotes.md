# Two stray quotes on nearby lines merged rows

- **Found by** earlier tests of file input, which left it as a limit.
- **Symptom.** `1,"Cafe` above `2,Pizza 12"` was one row, with exit code 0.
- **Cause.** The check needed two delimiters in the value, and any other quoted value in the chunk disabled it.
- **Fix.** `HasRowsOfEqualForm` compares the other columns of the lines, if the value has a delimiter unlike those of prose and nothing else is quoted. The case beside another quoted value is open: refusing it also refused valid files. [ambiguous-text.md](../ambiguous-text.md) has the options and what remains.
- **Cost.** A real value whose lines look like rows is refused if it is the only quoted one in its MiB.
- **Test.** `WholeInputTest.RefusesStrayQuotesAroundLinesOfEqualForm`. `test_malformed_csv_without_evidence_is_refused` is expected to fail.
