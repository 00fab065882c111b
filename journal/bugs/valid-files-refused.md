# Valid files were refused

Found by an independent test of file input.

| File | Cause | Fix |
|---|---|---|
| zstd from `pzstd` | It starts with a skippable frame | The format is that of the first other frame |
| Concatenated bzip2 with an empty stream | Arrow's stream does not reset its decompressor after a stream without output | `DecompressingStream` drives Arrow's decompressors itself |
| A CSV file whose first column is `PAR1` | Four bytes decided for Parquet | A file that continues as text must also end in `PAR1` |
| Parquet with an empty data page | The library reports that page as it does the end of the chunk | The read is repeated, up to 10,000 times |

**Cost.** None known.

**Test.** `test_compressed_streams_may_be_concatenated_but_not_cut`, `test_parquet_may_have_an_empty_page` and
`test_csv_may_start_with_the_magic_number_of_parquet` in `tests/cluster/test_exact_input.py`.
