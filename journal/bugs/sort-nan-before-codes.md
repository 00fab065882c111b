# `sort` refused a key of codes after `nan`

- **Found by** an independent test of the fix in `sort-mixed-key-as-text.md`, which caused it.
- **Symptom.** One `nan` in a block before the first leading zero made `sort` refuse postal codes, and name the valid `09999`. With `nan` last it accepted them.
- **Cause.** Codes could not follow float syntax, which includes `nan` and `inf`.
- **Fix.** Of that syntax, only an exponent rules out codes.
- **Cost.** None known.
- **Test.** `test_a_key_of_codes_may_have_a_float_word_before_the_first_code`.
