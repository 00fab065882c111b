# A row above an empty line was skipped as a labelled value

- **Found by** earlier tests of file input, which left it as a limit.
- **Symptom.** `Ann,shop`, an empty line and a wider header loaded without that row.
- **Cause.** Its form is that of the title `Currency,EUR`, and the rows below the header were not consulted.
- **Fix.** It is a title only if it has text in a column of numbers or dates. [ambiguous-text.md](../ambiguous-text.md) has the options and what remains.
- **Cost.** Labelled values are refused above a table whose first columns are text, or which has no rows.
- **Test.** `WholeInputTest.RefusesALabelledValueThatFitsTheRowsBelowTheHeader`.
