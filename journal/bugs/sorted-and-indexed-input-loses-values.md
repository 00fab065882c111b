# Output of `sort`, a RangeIndex and a counter were partly ignored

All were found by a second independent test of the clients. The first tests are in `test_submit_paths.py`. No cost was measured.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `submit t out/country=DE` stored a null country for the output of `sort` | Every named directory with a manifest counted as an export, whose parts have all columns | Only an export does | `test_output_of_sort_keeps_partitions_and_empty_strings` |
| An empty string in a CSV part was read back as null | With decimal commas every field is quoted, which suggests a writer that spells null as `""` | That rule skips the parts of `sort` | The same |
| An `update` assigned null for a RangeIndex that a partitioned file lacks | Only inserts were checked | A column of `--update-columns` is required too | `test_range_index_without_values_is_not_dropped` |
| `Client.sort` dropped a named RangeIndex | It discarded the metadata | It refuses such rows, as `submit` does | The same |
| A `DoPut` with a counter and an empty session was applied on each repetition | An empty name meant no session | It is invalid | `test_counter_without_a_session_is_invalid` |
| CSV output had `1,234` for both 1234 and 1.234 | Each file keeps its own spelling | Refused without `--normalize` | `test_comma_with_two_meanings_is_not_written`, in `test_csv_output.py` |
