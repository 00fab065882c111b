# Sorting files

## Problem

`sort` should be twice as fast as DuckDB, Parquet to Parquet, at equal cores and memory. All figures
are for 8M rows of 128 bytes on 4 cores unless stated. DuckDB 1.5.1 takes 3.1 s and 11.5 CPU-seconds,
so the budget is 0.72 µs per row.

## Roofline

| Step | µs per row |
|---|---|
| Decode Parquet (Snappy) with Arrow, alone | 0.22 to 0.29 |
| Encode Parquet (zstd 1) with Arrow, alone, to no file | 0.43 to 0.58 |
| Budget left for sorting, page faults, the file system and checksums | 0.06 at best |

So the target needs a Parquet encoder of our own, whatever sorts the rows. The first version had none,
and reached 1.1 times DuckDB's speed. [The second](#the-second-version) has one.

## Options

| Design | Result |
|---|---|
| Rows as records: `submit`, then `export`, on 2 nodes with one copy | 19 s and a start-up of 1.9 s; 45 CPU-s: gateways 12, nodes 19, client 13. The client alone costs more than DuckDB, and the servers would have to be free. Python's `Client.sort` still works so, because it is short |
| The client sorts runs, and the cluster orders their blocks | Chosen for a named cluster. The cluster's cost is per byte, and there is none if the input fits in memory |
| The same with blocks in local files | Chosen unless a cluster is named. On 16M rows in 512 MiB it took 5.6 s, DuckDB 8.7 s and a temporary cluster 24.4 s. That cluster wrote every block twice to the same disk, took a quarter of the memory, and gave the user nothing. It was the default until 817c158 |
| Distribution sort with sampled splitters | Not built. Text and compressed input cannot be sampled cheaply, and input that is nearly sorted by the key defeats a sample of its start |

Blocks keyed by their first row arrive in the order of Knuth's forecasting merge. One thread cuts that
stream into windows with a binary search per run, and the others sort a window with the same radix
sort and gather as a run. There is no merge heap, and no limit on the number of runs.

## The first version

"Idle" figures are three alternating runs on an idle machine. "Loaded" ones come from a machine with
a load average of 50 to 140 on 32 cores, where only CPU time means anything.

| Change | Before | After | Kept |
|---|---|---|---|
| Dictionary pages of at most 64 KiB (encoder alone, loaded) | 645 ns per row | 495 | yes |
| Encoder batches of 16,384 values; pages of 128 KiB (each alone, loaded) | 494 ns | 473; 438 | as 4,096 and 256 KiB |
| Byte-stream-split integers (loaded) | 494 ns | 413 | no: older readers lack it |
| Delta encoding of integers; of string lengths (loaded) | 494 ns | 545; 519 | no |
| Snappy output (idle) | 2.71 to 2.84 s | 2.47 to 2.74 s, 27% more bytes | as an option |
| Huge pages for the runs (loaded) | 1.9 to 2.3 s in the kernel | 4.3 to 5.2 s | no |
| Prefetching each column before its gather (idle) | 2.48 to 2.60 s | 2.47 to 2.74 s | no |
| Higher `mmap` and trim thresholds in glibc (idle) | 2.39 to 2.74 s | 2.47 to 2.74 s | no |
| Runs of 12 or 48 MiB instead of 24 (idle) | 2.47 to 2.74 s | 2.41 to 2.54; 2.44 to 2.70 | no |
| Cluster, 512 MiB: blocks with LZ4; with zstd for each buffer (idle) | uncompressed: 12.0 to 12.7 s | 9.4 to 10.1; 10.0 to 10.3 | no |
| Cluster, 512 MiB: zstd for each whole block (loaded) | for each buffer: 44 to 49 CPU-s | 29 to 38 | yes |

Prefetching and the thresholds were committed in 440bc00 and removed in 058cbed. One coordinator
instead of three, and TLS in the temporary cluster, were not measured by themselves.

Wrong guesses:

- Gathering takes 14% of the time, and looked like cache misses. Neither prefetching nor smaller runs
  changed it. It may be the first touch of fresh memory, which is slow in a virtual machine:
  `--no-cluster` copies every row twice more in less than half the memory, and is only 7% slower.
- Huge pages should have saved 270,000 page faults, and doubled the kernel's time instead. The cause
  was not examined.
- Arrow's IPC compression looked like the natural way to compress a block. With 20 to 40 buffers of a
  few KiB each, it cost several times as much as compressing the block whole.

## The second version

The first version's profile: zstd 19%, the Parquet library 12%, Snappy 9%, the kernel 20%, gathering
13%, keys and the radix sort 10%, `memmove` 6%. No stage could give a factor of two alone. Samples are
2,000 per CPU-second on a machine with a load average of 35 to 700, for 8M rows.

| Change | Before | After | Kept |
|---|---|---|---|
| An encoder of our own (`src/columnar`), with the library's page headers, codecs and footer | 11.5 s of user time; zstd 5,150 samples; 396 MiB | 8.1 s; 1,050; 376 MiB | yes |
| Radix sort on words read from the columns, with no encoded keys | 2,490 samples | 1,830 | yes |
| Values from the library's page decoders directly into arrays | library 1,650 to 1,880 samples | 710, and 400 of ours | yes |
| Reading each column in order before its gather (idle) | 1.78, 1.79, 2.16 s | 1.67, 1.64, 1.91 | yes |
| The same with prefetch instructions (idle) | the same | 1.74, 1.81, 1.89 | no |
| One gather for sorts and results, instead of the sort's own (idle, 9 runs) | 1.86 s (1.77 to 2.01) | 1.83 (1.69 to 2.14), with the row above | yes |
| Short decimals as integers, and short strings compared inline (`orders`, together) | 6.5 s of user time | 5.6 | yes |
| Parts that shrink toward the end; reading key columns in order first | | no gain that could be told from noise | yes |
| `MADV_POPULATE_WRITE` on resident runs (idle) | 1.67, 1.64, 1.91 s | 1.68, 1.67, 1.87 | no |
| Windows of 2 to 16 MiB, runs of 6 to 24 MiB (idle and loaded) | | no difference | no |
| Prefetching the gather's output | 3,650 to 3,740 samples | 3,720 to 3,730 | no |
| Huge pages, on a host that keeps the guest's memory (idle) | 1.67, 1.64, 1.91 s | 1.66, 1.35, 1.41 | no |
| The same on a loaded machine | 1.8 s in the kernel | 6.0 to 6.3 | |

The huge pages were those of `ARROW_DEFAULT_MEMORY_POOL=jemalloc JE_ARROW_MALLOC_CONF=thp:always`,
which any user can set. Their loss is probably a host that takes free huge pages back from its guest.

- The encoder's gain is mostly not its own speed. It sees a whole chunk before it chooses between a
  dictionary, deltas and plain values, so zstd gets either few bytes or random ones, which it skips.
- Exports and results use the encoder without deltas, so that every reader of 0.1.0's files still
  works. A writer of an export went from 1.05 to 0.6 µs per row. Deltas of string lengths were
  [later removed](parquet-for-other-readers.md#strings-in-spark).
- The file store kept every block's fence in memory, which would be 2.4 GB for 100 GB in 512 MiB. As
  the default it could not, so each block now names the next of its run.
- A run never spanned two splits, so runs stayed at 16 MB however large the input and the memory.
  Consecutive splits are now read as one.
- The first word sorter read only 16 bytes of a 256-bit decimal, and put such keys out of order
  (817c158 until 9476ec4). The test of every key type had lacked that type.

Wrong guess: the gather looked like L2 misses again, and again no smaller working set changed it.

## What remains

In memory, a row of `payments` takes 0.73 µs of CPU time, and twice the speed of DuckDB's V2 would
allow 0.66. The cores are also 15% idle, in the start, the last syncs and the exit. Of the CPU time,
the kernel takes 22%, mostly for the first touch of 1.3 GB; two gathers 19%; the radix sort 11%;
Snappy 11%; encoding with zstd and checksums about 20%. Untried:

- Resident runs with narrowed integers and no offsets for strings of one size: 95 bytes per row
  instead of 131.
- Encoding each column directly after its gather, while it is in the cache.
- A faster Snappy. conda-forge's build calls `MemCopy64` and `DeferMemCopy` instead of inlining them.

## Against DuckDB at `a89de9c`

Parquet to Parquet with zstd, on 4 cores of an otherwise idle AMD EPYC virtual machine, at commit
`a89de9c`, which precedes 0.2.0. Times are the median and range of three alternating runs, in seconds. Every output was
checked. DuckDB 1.5.1 runs with its defaults, and with `PARQUET_VERSION V2`, which has delta
encodings too. The target is twice the speed of DuckDB: it was met beyond the memory, and mostly missed
within it.

```sh
scripts/compare-sort.py --dataset payments --rows 16000000 --memory-mib 512
```

| Dataset, rows, memory | `sort` | DuckDB | DuckDB V2 | Speed over default; over the faster | Peak MiB, `sort` and DuckDB |
|---|---|---|---|---|---|
| `payments`, 16M, 512 MiB | 3.45 (3.32 to 3.64) | 8.60 (8.60 to 9.50) | 7.75 (7.64 to 7.76) | 2.5; 2.2 | 485, 916 |
| `orders`, 16M, 512 MiB | 2.82 (2.48 to 2.83) | 6.76 (6.65 to 7.10) | 5.98 (5.84 to 6.05) | 2.4; 2.1 | 455, 832 |
| `events`, 16M, 512 MiB | 2.04 (2.03 to 2.06) | 4.76 (4.71 to 5.45) | 5.02 (4.62 to 5.09) | 2.3; 2.3 | 513, 726 |
| `payments`, 1M, 4 GiB | 0.34 (0.33 to 0.36) | 0.45 (0.43 to 0.48) | 0.43 (0.42 to 0.43) | 1.3; 1.3 | |
| `payments`, 8M, 4 GiB | 1.87 (1.72 to 2.05) | 3.36 (3.13 to 3.44) | 2.80 (2.78 to 3.52) | 1.8; 1.5 | 1,302, 1,978 |
| `payments`, 32M, 16 GiB, 8 cores | 4.24 (4.18 to 4.30) | 7.55 (7.15 to 7.65) | 7.15 (7.10 to 7.50) | 1.8; 1.7 | 5,030, 7,091 |
| `orders`, 8M, 4 GiB | 1.37 (1.34 to 1.44) | 2.25 (2.21 to 2.69) | 1.96 (1.94 to 2.12) | 1.6; 1.4 | 1,220, 1,652 |
| `events`, 8M, 4 GiB | 1.29 (1.13 to 1.30) | 2.98 (2.87 to 3.10) | 2.69 (2.60 to 2.94) | 2.3; 2.1 | 576, 868 |

`payments` has card transactions of 128 bytes in 16 columns, and `orders` decimals, dates and text.
`events` has narrow rows with a text key and nulls; no tuning used it. A named cluster was not timed.

DuckDB does not sync its output, keep equal keys in order or compute checksums, and its time leaves
out its start, which takes `sort` 0.07 s. The temporary files of both stayed in the page cache, which
no limit counts.
