# Two stray quotes on nearby lines merged rows

- **Found by** earlier tests of file input, which left it as a limit.
- **Symptom.** `1,"Cafe` above `2,Pizza 12"` was one row, with exit code 0.
- **Cause.** The check needed two delimiters in the value, and any other quoted value in the chunk disabled it.
- **Fix.** `HasRowsOfEqualForm` compares the other columns of the lines. [ambiguous-text.md](../ambiguous-text.md) has the options and what remains.
- **Cost.** A real value whose lines look like rows is refused unless another value in its MiB has a line break.
- **Test.** `WholeInputTest.RefusesStrayQuotesAroundLinesOfEqualForm`. The test of nearby lines had expected the merged row beside a quoted value, and now expects the refusal.
