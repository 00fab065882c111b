# Python lacked three guards against misread inputs

- **Found by** an independent test of the fixes to the clients. The tests are in `test_python_misread_inputs.py`.

## A bound in a `RangeIndex` with another name

- **Symptom.** A `delete_range` whose index was named `txn`, `TXN_ID` or `End Txn Id` removed whole merchants.
- **Cause.** [The earlier fix](range-index-bound-dropped.md) compared exact names and the prefix `end_`, in two separate checks.
- **Fix.** One check serves all methods. It matches names as the command line does, and refuses any other named index beside a `range`, `delete_range` or `expire`.
- **Cost.** Named row numbers beside these operations need `preserve_index=False`.
- **Tests.** `test_named_range_index_beside_a_range_is_refused` and `test_range_index_with_another_spelling_of_a_column_is_not_dropped`.

## A shared `delete_range` with another key order

- **Symptom.** One table object in `submit_atomic` deleted one merchant's period from a table, and every merchant's from its index.
- **Cause.** Only the command line had [the guard](atomic-range-with-other-key-order.md).
- **Fix.** If tables share an object, its `delete_range` rows may bound only the common prefix of their keys. Separate objects with equal rows count as intended, as separate files do.
- **Cost.** One more pass over a shared batch with `op`, and one description of each table if it has a `delete_range`.
- **A variant.** A later independent test gave each table its own function, and all returned one object. Equal copies of one object now count as shared, unless they exceed 32 MiB or have a NaN.
- **Test.** `test_shared_delete_range_may_bound_only_the_common_prefix_of_the_keys`.

## An extension type that a reader declares as text

- **Symptom.** A reader that declared `string` and yielded a pandas Period was saved as `648`.
- **Cause.** [The check](extension-storage-stored-as-text.md) saw only the declared schema, and the conversion to it cast the storage.
- **Fix.** Each record batch with other types than the declared ones gets the same check.
- **Test.** `test_extension_type_is_not_converted_to_declared_text`.
