# A RangeIndex level of a pandas MultiIndex was dropped

- **Found by** a second independent test of the clients.
- **Symptom.** A `delete_range` of two payments removed their whole merchant, through both clients, and `sort` omitted the column.
- **Cause.** pyarrow stores such a level only in the metadata. The command line read the first level, and Python only an index of one level.
- **Fix.** Both treat every level as they did a single index: a file supplies its values, and Python refuses the batch.
- **Cost.** None.
- **Test.** `test_no_level_of_a_multi_index_is_dropped`.
