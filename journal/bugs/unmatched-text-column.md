# `--text-column` that named no column was ignored

- **Found by** a second independent test of the clients.
- **Symptom.** With `--text-column zip,version`, both became numbers, and `01067` lost its zero.
- **Cause.** Nothing checked that the option had matched.
- **Fix.** `create-table --from` and `sort` refuse a name that no file has.
- **Cost.** A script cannot pass names of columns that its files may lack.
- **Test.** `test_text_column_must_name_a_column`.
