# A DataFrame in a filter meant the names of its columns

- **Found by** an independent test of the clients.
- **Symptom.** `("shop", "not in", frame)` with a DataFrame of one column excluded none of its values.
- **Cause.** Any collection was a list of values, and a pandas DataFrame yields its column names.
- **Fix.** A collection with `columns` is refused.
- **A regression.** `hasattr` also found the label `columns` of a Series, so the lookup is static: `test_series_with_the_label_columns_is_a_list_of_filter_values`.
- **Test.** `test_data_frame_is_no_list_of_filter_values`.
