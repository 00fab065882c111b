# Trees of many times the memory

## Problem

At 32 times the memory, `tree_model` completed 97,000 of 150,000 operations/s, and a tree of height 4 wrote 1.54 times the bytes of the
standard run. The cause was unknown. A temporary log of each pass's sources, bytes and requests showed four.

| Finding | Evidence |
|---|---|
| The index exceeded its 8.5 MB on the fixed cost of its extents alone | 14 MB. The granules doubled to their limit of 335 KB, which saved little |
| A granule was then as large as a slice | Passes with 270 slices read 253 MB of a range with 178 MB |
| A mistake of the model | It subtracted the unscaled excess of the index from the scaled memory for updates, which halved the runs at once |
| Slices of about 350 KB | Each costs a partial request at both ends, so the mean request was 100 KB where a cursor had about 170 KB |

## Changes

`--nodes 1 --records 64000000 --bound 400 --rate 150000`, seed 1, one run each. Each row adds to those above it. Runs with a
limited rate vary by about 5%.

| Change | Acknowledged | Delay p99 | Read MB/s | Read requests/s |
|---|---|---|---|---|
| Before | 89,000 | 415 s | 33.3 | 114 |
| The model's mistake corrected | 116,000 | 423 s | 31.8 | 137 |
| Granules of updates fit a cursor's memory | 126,000 | 476 s | 24.7 | 178 |
| Extents meet at short separators: an index of 11 MB instead of 15 | 135,000 | 405 s | 25.1 | 156 |
| Queries get more of a pass's memory | 131,000 | 421 s | 25.1 | 146 |
| Leaf-parents of up to 256 leaves | 147,000 | 370 s | 27.5 | 152 |
| Memory that a cursor cannot use goes to the others | 149,600 | 357 s | 27.2 | 146 |
| As committed, with the next section's rule; seeds 1 and 2 | 150,000 | 311 s, 328 s | 28.9 | 158, 168 |

The separators gain less on real keys of 28 bytes than on the model's of 132, and more on long text keys. Leaf-parents grow only where a
flush gives each of them less than a few requests' worth, so the standard run keeps its short passes.

Lowering the limit on slices from 239 to 137 instead reached 139,000: it trades requests for bytes, which then are the limit.

## Height 4

A buffer that was full of slices went into the leaves from a quarter of its due size, which writes up to 5 bytes per buffered byte. Merging
its slices into one run first writes 1. The threshold is now where both cost the same. That alone lowered the bytes written per operation
from 271 to 254, which is 1.48 times the standard run's 172.

Fine granules at any cost in memory gave 230 B. They were not adopted, because that tree's index is already larger than its budget.

## The standard run

At 182,000 operations/s, seeds 1 to 3. The ratios are at a flat optimum, so none was changed.

| Variant | Acknowledged, thousands | Written per operation | Space |
|---|---|---|---|
| Before | 179, 182, 182 | 168 to 170 B | 2.59 to 2.63 |
| The changes above | 179, 181, 181 | 166 to 168 B | 2.57 to 2.59 |
| A late sweep starts a second merge from a load of 1.3 instead of 1 | 177, 181, 182 | 167 to 168 B | 2.54 to 2.56 |
| The same, and never two merges at once below that | 179, 181, 182 | 164 to 167 B | 2.58 to 2.62 |
| Swept ratio 0.95 instead of 0.8 | 176, 181, 182 | 165 to 167 B | 2.53 to 2.61 |
| Unswept ratio 1.7 instead of 1.2 | 181, 181, 182 | 165 to 167 B | 2.66 to 2.68 |

The log, flushes and spills take 131 B, and [the codec](columnar-blocks.md) has little left. On `growth` at 122,000, an unswept ratio of 2 or a
swept one of 1.1 both missed the bounds, at 113,000 to 119,000.

- **Overlapping a pass's reads with its computation** was not built. With `--read-cpu 24`, three times the measured time, 180,000 still
  held, with a delay of 171 s instead of 168 s. The second pass and the burst of the I/O queue hide the time. It may matter without a cap.
- **Replicas that sweep in turn** were not built. `--query-both-copies --bound 400` has their reads and merges. At 150,000 it read 26.8 MB/s
  instead of 29.0 and wrote 28.5 instead of 27.8, and `growth` at 120,000 acknowledged 106,000. That model is pessimistic: its queries
  and its horizon wait twice as long as real ones would, and the ratios were not tuned for it. So it shows no gain, and rules none out.

## Not solved

At 64 times the memory on `hdd`, with a bound of 800 s, 90,000 holds and 120,000 does not. The writes stay bounded, at about 200 B, but requests
reach their cap. A pass then has 170 to 240 slices and 65 runs of queries, and the queries take nearly a third of its requests. Both need a second tier
earlier, written by a pass that reads them anyway. Lowering the limit on slices, with a finer index, gave 94,000 against 99,000 at that overload.
