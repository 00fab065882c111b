# A row above an empty line was skipped as a labelled value

- **Found by** earlier tests of file input, which left it as a limit.
- **Symptom.** `Ann,shop`, an empty line and a wider header loaded without that row.
- **Cause.** Its form is that of the title `Currency,EUR`, and the rows below the header were not consulted.
- **Open.** A title had to have text in a column of numbers or dates. That refused ordinary bank statements, and was undone. [ambiguous-text.md](../ambiguous-text.md) has the options and what remains.
- **Test.** `test_malformed_csv_without_evidence_is_refused` is expected to fail.
