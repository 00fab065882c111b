# `sort` exceeded `--memory` by a fifth for ordinary rows

- **Found by** the measurements for `sort-sizes.md`.
- **Cause.** The plan bounds live memory. Arrow's allocator and tcmalloc each kept free pages beside it, and the code that loading
  the libraries had touched stayed resident. By reading, text was also parsed up to 16 chunks ahead, whatever the budget.
- **Fix.** `sort` uses the servers' heap limiter, and parses one chunk ahead for each 24 MiB of its usable memory.
- **Cost.** 8M rows of 8 columns on 3 cores, at a load average near 150, two runs each:

  | `--memory` in MiB | 64 | 128 | 256 | 512 | 4,096 |
  |---|---|---|---|---|---|
  | Peak before | 104, 104 | 144, 142 | 230, 263 | 365, 382 | 688, 709 |
  | Peak after | 69, 67 | 98, 99 | 195, 195 | 323, 313 | 652, 657 |
  | CPU seconds before | 7.0, 6.1 | 4.7, 5.2 | 3.9, 4.0 | 3.2, 3.3 | 3.2, 3.4 |
  | CPU seconds after | 7.0, 5.3 | 4.2, 5.8 | 3.5, 3.9 | 3.0, 3.9 | 3.9, 4.8 |

  A budget of 64 MiB or less is still exceeded: the libraries take 46 MiB while they load. The lower read-ahead slows text below
  448 MiB on a machine with 16 cores; neither that nor its memory was measured.
- **Test.** `test_ordinary_rows_fit_the_memory`.
