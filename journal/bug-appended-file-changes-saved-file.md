# A file that was added to a session made a saved file invalid

- **Found by** an independent test of the clients.
- **Symptom.** A session had saved a file with `1.125`. Its repetition added a file with `0,5`, and exited with 4 every time.
- **Cause.** All files of a command are evidence for a decimal separator, so the added one made the saved one ambiguous.
- **Fix.** For a file that the session has saved, only the first other file that shows a separator counts, and none casts doubt. If
  any prefix of the files decided the value, this decides it alike. The cluster still compares the operations with the saved ones.
- **Cost.** None known.
- **Test.** `test_appended_file_does_not_make_a_saved_one_ambiguous`.
