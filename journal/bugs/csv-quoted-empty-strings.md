# Empty strings of a quoted CSV file became nulls

- **Found by** an independent test of the clients.
- **Symptom.** A file quoted every value and wrote null as an unquoted empty field, the first after 1 MiB. Of its 299,999 empty
  strings, 271,402 were saved as nulls, by `submit` and by `sort`.
- **Cause.** `""` is null only in a file that quotes every field. That was decided from the first chunk and the current one.
- **Fix.** At the first `""` of a string column in a wholly quoted chunk, the file is searched for an unquoted field.
- **Cost.** A wholly quoted file with such a value is parsed twice, the first time on one thread; not measured.
- **Test.** `WholeInputTest.QuotedEmptyStringHasOneMeaningInTheWholeFile`.
