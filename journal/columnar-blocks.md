# Columnar blocks

## Problem

Under a disk cap the rate is about inversely proportional to the bytes of the log, runs and leaves.
[Version 1](block-encoding.md) stored byte planes up to the shortest string, and the rest by row with
Zstandard. That suits the flood's fixed-width records, but text tables took 2 to 4 times what their columns need.
Counting bytes per plane showed where the flood's excess was, too:

| Bytes per entry in version 1 | Log update | Run update | Leaf record |
|---|---|---|---|
| Plane headers | 0.5 | 2.0 | 0.7 |
| Masks | 1.5 | 0.8 | 0.7 |
| Descriptor: 16 letters at 6 bits | 6.3 | 1.6 | 0.3 |
| Authorization code: 36 symbols at 6 bits | 3.0 | 3.0 | 4.5 |
| Timestamp, without masks | 4.1 | 3.7 | 3.6 |

The targets were 47.9, 43 and 48 B for these, without more time, and 72 B on Sparkov and 20 B on
Calderdale, in much less time. [docs/internals/blocks.md](../docs/internals/blocks.md) describes both files and the format.

## How the encoder learns the columns

| Option | Verdict |
|---|---|
| Pass schemas from the control state to the tree and the segment builder | Touches every caller of the run writer. A node would need a fallback for dropped tables and mixed blocks, which the simulator, having no schemas, would be alone in testing |
| A process-wide registry by table id | Global state, and the same fallback |
| **Infer the layout from each block's bytes** | No interface changes, and old data gains at its next merge |

Inference works because the record formats are nearly self-delimiting. A value's strings start at the last
offset from which all values parse as equally many lengths and strings. A key's string starts at the first
offset from which sampled keys have terminated text of differing lengths. Planes need no column boundaries.
Scaled numbers are found by testing each 8-byte window on 8 rows. Every guess is verified on all rows.

It finds nothing in a block of several tables, in variable-length binary keys, or after more than 1,024
fixed bytes or 255 strings. Those blocks get planes and one remainder, or Zstandard by row, as in version 1.

## Results

Sizes are from `block_benchmark`. Times are the sums of each block's shortest time in 25 or more alternating runs of both
codecs in one process, with the block in the cache, on a heavily loaded AMD EPYC machine. The load
changed both times by up to half, so only their ratios are reliable. On an idle machine, run `block_benchmark` at
the commit that added it and at this one instead.

| Entries | Block KiB | Bytes | Encode ns | Decode ns |
|---|---|---|---|---|
| Log update | 64 → 256 | 52.4 → 48.6 | 20 → 21 | 12 → 12 |
| Log lookup | 64 → 256 | 18.6 → 18.5 | 17 → 9 | 6.8 → 6.7 |
| Run update on disk | 16 | 45.1 → 42.7 | 24 → 35 | 14 → 19 |
| Update in memory (before the last change to decoding) | 16 → 32 | 45.1 → 42.0 | 24 → 26 | 13 → 16 |
| Spilled lookup | 16 | 17.0 → 16.7 | 13 → 15 | 7.3 → 8.2 |
| Leaf record | 64 → 256 | 50.3 → 48.4 | 18 → 20 | 11 → 13 |
| Sparkov in runs | 16 | 146 → 99 | 520 → 760 | 180 → 270 |
| Sparkov in leaves | 64 → 256 | 129 → 63 | 640 → 370 | 230 → 130 |
| Calderdale in runs | 16 | 56 → 29 | 690 → 590 | 210 → 220 |
| Calderdale in leaves | 64 → 256 | 55 → 14.4 | 340 → 280 | 125 → 105 |

Sparkov's inferred coordinates are decimals with many digits. As `float64`, it takes 61.7 B.

**Met:** the sizes of runs and of both text tables, Sparkov only with the leaf blocks of `hdd` (90 B at 32 KiB).
**Missed:** the log by 0.7 B, the leaves by 0.4 B, and the times. A block of 16 KiB has about 150 planes for
140 rows, and the profile of its extra 1.6 µs is flat: each plane has more cases to tell apart.

### Each part by itself

Bytes that are added if one part is switched off.

| Without | Log update | Log lookup | Run update | Leaf | Sparkov | Calderdale |
|---|---|---|---|---|---|---|
| Alphabets | 2.92 | 0.13 | 0.54 | 0.77 | 9.0 | 0.16 |
| Sparse masks | 0.24 | 0.33 | 0.19 | 0.34 | 0.2 | 0.16 |
| Differences of sorted keys | −0.07 | −0.08 | 0.15 | 0.27 | 0 | 0 |
| Scaled numbers | 0 | 0 | 0 | 0 | 10.3 | 0 |
| Planes by a string column's codes | 0 | 0 | 0 | 0 | 8.7 | 0 |
| Parents of string columns | 0 | 0 | 0 | 0 | 2.9 | 0.50 |
| Entropy tables per column | 0 | 0 | 0 | 0 | 0.45 | 0.04 |
| Planes for strings of one length | 0 | 0 | 0 | 0 | 0.03 | 0 |

The last is meant for identifiers that follow a variable-length value column, of which these files have
few. The other 1.5 B of a run update are mostly shorter plane headers.

| Block KiB | 16 | 32 | 64 | 256 | 1,024 or the whole file |
|---|---|---|---|---|---|
| Log update | | | 48.7 | 48.6 | 48.7 |
| Run update | 42.7 | 42.0 | 41.6 | | |
| Sparkov | 99 | 90 | 81 | 63 | 45 |
| Calderdale | 29 | 23 | 19 | 14.4 | 12.8 |

### A text table on a cluster

`benchmarks/text_table.py`: 3 million inserts of 14 columns with 1 million customers, into 2 nodes with two
copies and the `hdd` caps. The whole cluster and its client had 3 cores of the loaded machine. Three
alternating runs each; the old binary is release 0.2.0, so the rate and CPU time include other changes.
A run is shorter than a merge cycle and has no queries.

| Per insert, both copies | Version 1 | Version 2 |
|---|---|---|
| Written | 349 to 351 B | 212 to 213 B |
| Stored at the end | 169 to 171 B | 124 B |
| Nodes' CPU time | 4.1 to 5.4 µs | 3.8 to 4.4 µs |
| Inserts per second | 200,000 to 203,000 | 247,000 to 326,000 |

## Wrong guesses and rejected options

- **Larger log blocks, or sharing within a segment.** A segment is sorted, so it has each merchant once
  whatever the block size. The merchants' columns repeat between segments: 46% of the updates start a new merchant.
- **Differences in the log.** Nearly every second timestamp is the first of its merchant. Allowing a third of the differences to
  be negative, instead of a twelfth, cost 0.2 B in the log and 0.1 B in runs.
- **Taking the string column with the most distinct values as the one that determines planes.** A random
  4-digit code then won over the customer, and a test table took 30 B instead of under 24. Judging
  by 12 sampled pairs chose a column that nearly determines them, and Sparkov took 66.7 B. All pairs are
  now compared, with an early exit.
- **Zstandard level 3** saves 0.5 B on Sparkov and 0.15 B on Calderdale. Level 1 is kept for its speed.
- **Blocks of 32 KiB in runs on disk** would save 1.5% and a quarter of the time. But 150 cursors would take
  3.6 MB more of a pass's 21 MB for reads. That trade was not measured.

## Not tried

- **FSST.** Its advantage is random access, and blocks are decoded whole. Dictionaries and Zstandard meet the sizes. Zstandard
  is about a third of the time for text, so FSST might help there.
- **Decoding single rows.** It would let runs have large blocks in the same memory, which matters most for text. A
  cursor hands out a value's address before it is decoded, so that interface would change.
- **Table-wide dictionaries.** One block for the whole file is an estimate that counts the dictionaries once:
  45 B on Sparkov and 12.8 B on Calderdale.
- **Offsets from a merchant's value**, for the terminal id: about 0.2 B.

## Known cost

A decoder keeps 4 bytes for each string of its block. With very many empty strings per record, that is up to
4 times the packed entries, whereas a pass's budget allows for half of them.
