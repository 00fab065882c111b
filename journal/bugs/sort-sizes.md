# sort exceeded its memory and its part size

Found by an independent test of `sort`; the second, third and fourth rows were its leads or the library audit's.

| Input | Result | Cause | Fix |
|---|---|---|---|
| A few 1 MB rows with adjacent keys | 2.5 GiB for `--memory 256MiB`, then a failure | Runs were cut into blocks by row count, so one block of each run had nearly all bytes | Blocks are cut by their size |
| Keys with a common prefix of 960 bytes | The whole input in memory | All fences were equal after truncation | Fences in temporary files have up to 64 KiB |
| Record batches of one row | 711 MiB for 128 | A run counted only its values | It counts 1 KiB for each array |
| A Parquet dictionary of long strings without size statistics | Blocks of gigabytes, also in `submit` | The decoded size was unknown | The longest value of the dictionary bounds the block |
| `--part-size 1MiB` | Parts of 4.5 MiB | The size was checked after each window | It is checked before, and a window is divided if necessary |
| 64 MiB with `--memory 256MiB` | Spilled, against the promise of a third | The limit reserved memory for a merge from the store | Runs up to a third are stored only once the input exceeds that |

**Cost.** A binary search for each block, and dictionary pages without size statistics are read again.
Sorting 8M rows of 8 columns in 256 MiB on 3 cores took 2.8 to 5.4 s of user CPU time, and 2.7 to 5.4 s
before, in 8 alternating runs at a load average near 80. Peaks were 251 to 299 MiB, and 242 to 275 before,
so `--memory` was still exceeded by up to a fifth; see `sort-free-pages.md`. The first input peaked at 306 MiB.

**Test.** `tests/cluster/test_sort_sizes.py`, and
`WholeInputTest.ReadsADictionaryWithoutSizeStatisticsInSmallBlocks`.
