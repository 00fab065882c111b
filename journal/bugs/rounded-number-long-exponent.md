# A rounded number with an exponent of three digits fitted an integer key

- **Found by** a second independent test of the clients.
- **Symptom.** A delete of `6.01111111111112E+018` removed another card.
- **Cause.** Both checks for rounded numbers looked for the `E` at fixed distances from the end.
- **Fix.** The check for large floats takes it anywhere, and that for spreadsheets also before three digits.
- **Cost.** One more pass over the text of an integer; not measured.
- **Test.** `test_rounded_key_with_a_long_exponent_is_refused`.
