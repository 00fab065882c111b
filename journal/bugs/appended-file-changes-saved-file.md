# A file that was added to a session made a saved file invalid

- **Found by** an independent test of the clients.
- **Symptom.** A session had saved a file with `1.125`. Its repetition added a file with `0,5`, and exited with 4 every time.
- **Cause.** All files of a command are evidence for a decimal separator, so the added one made the saved one ambiguous.
- **Fix.** For a file that the session has saved, only the first other file that shows a separator counts, and none casts doubt. If
  any prefix of the files decided the value, this decides it alike. The cluster still compares the operations with the saved ones.
- **Failed attempt.** The other files' doubt had also made the first run search a file beyond its first chunk. An independent test showed that
  the unchanged repetition missed the `0,500` there, and exited with 4. A saved file is now searched until its column shows a separator. A doubt
  that arises only during that search is ignored, because the first run may not have seen it.
- **Cost.** A repetition reads a saved file once more for each column whose numbers are all ambiguous; not measured.
- **Tests.** `test_appended_file_does_not_make_a_saved_one_ambiguous` and `test_repetition_finds_the_decimal_separator_of_the_first_run`.
