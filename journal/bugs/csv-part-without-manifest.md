# A CSV part without its manifest lost its string types

- **Found by** earlier tests of file input, which left it as a limit.
- **Symptom.** Sorting a copied part again turned `"10"`, `"NA"` and `"1.50"` into numbers and null.
- **Cause.** Only the manifest stated the types.
- **Fix.** In a file with a part's name, a value with needless quotes makes its column a string column. [ambiguous-text.md](../ambiguous-text.md) has the options and what remains.
- **Cost.** Other types are still inferred, as are those of a renamed part.
- **Test.** `test_strings_of_a_part_without_its_manifest_stay_strings`.
