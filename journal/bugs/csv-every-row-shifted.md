# A file whose every row had an unquoted comma was stored with shifted values

- **Found by** earlier tests of file input, which left it as a limit.
- **Symptom.** Below `id,amount,note`, the only row `1,6,50,` got the amount 6 and the note 50.
- **Cause.** `ShiftDetector` needs a row that is not shifted.
- **Fix.** `MayShiftEveryRow` looks for words such as `Smith, Jones` in each of the first rows. The case of numbers is open: refusing it also refused `1001,25,Ann,`. [ambiguous-text.md](../ambiguous-text.md) has the options and what remains.
- **Cost.** A valid file is refused if only its rows end with a comma, and each has a space after only some delimiters, between words.
- **Test.** `WholeInputTest.RefusesAFileWhoseEveryRowMayBeShifted`. `test_malformed_csv_without_evidence_is_refused` is expected to fail.
