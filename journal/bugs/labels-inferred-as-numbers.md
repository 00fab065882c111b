# Labels and lists were inferred to be numbers

- **Found by** earlier tests of file input, which left it as a limit.
- **Symptom.** The versions `1.1` and `1.10` became one number, and the list `"1,10"` became 1.10.
- **Cause.** Any text with the syntax of a number was one.
- **Open.** Such a column needed an option. That refused ordinary amounts, such as `12.5` beside `3.90`, and was undone. [ambiguous-text.md](../ambiguous-text.md) has the options and what remains.
- **Test.** `test_malformed_csv_without_evidence_is_refused` is expected to fail.
