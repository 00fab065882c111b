# A column of short string views crashed Python

- **Found by** an independent test of the clients.
- **Symptom.** `Client.submit` ended with SIGSEGV for a column that was cast to `string_view` and had no value above 12 bytes.
- **Cause.** The client passed tables through Arrow's C interface. In pyarrow 23 its export dereferences the null data buffer that
  such a cast leaves.
- **Fix.** Tables and record batches of pyarrow are read directly. The test also showed that `Client.sort` failed for any table with views, whose
  size Arrow cannot compute. It now converts them first, as it did for a reader.
- **Failed attempt.** The C interface had also reduced unregistered extension types to their storage. Without it, an independent test got
  `TypeError` for a subclass of `pyarrow.ExtensionType`, which is unhashable. The client now sends the storage, also of a registered type.
- **Cost.** `Client.sort` copies a table once more, 16 MiB at a time; not measured.
- **Tests.** `test_cast_to_views_of_short_strings_is_accepted` and `test_extension_type_of_python_is_accepted`.
