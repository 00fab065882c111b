# The storage of an extension type was stored as text

- **Found by** an independent test of the clients.
- **Symptom.** In a `string` column, the pandas Period 2024-01 became `648`. From Python, a UUID became its bytes if they were valid UTF-8.
- **Cause.** [The earlier fix](uuid-stored-as-text.md) covered only fixed-size binary, and only files.
- **Fix.** Both clients refuse an extension type for a `string` column, unless its storage is text. The protocol still takes the storage, as documented.
  `sort --format csv` refuses it too, because a second independent test got `648` that way: `test_sort_writes_no_storage_of_an_extension_type_as_csv`.
  `submit` exempts a file that its session has saved: `test_session_that_saved_an_extension_type_as_text_is_repeatable`.
- **Cost.** Python describes the table once more for each such column of a batch.
- **Test.** `test_extension_type_is_stored_only_as_its_storage_type`.
