# Labels and lists were inferred to be numbers

- **Found by** earlier tests of file input, which left it as a limit.
- **Symptom.** The versions `1.1` and `1.10` became one number, and the list `"1,10"` became 1.10.
- **Cause.** Any text with the syntax of a number was one.
- **Fix.** `CheckForLabel` refuses such a column until an option decides. [ambiguous-text.md](../ambiguous-text.md) has the options and what remains.
- **Cost.** A column without a value such as `1.05` needs `--decimal-separator` if it mixes `2.5` and `3.10`, or has decimal commas in a file delimited by commas.
- **Test.** `SchemaInferenceTest.RefusesNumbersThatMayBeLabelsOrLists` and `test_decimal_commas_of_a_part_are_not_lists`.
