# The local buffer tree

## Problem

One node of the `hdd`, `steady` flood stores 64M records (3.25 GB), answers queries for about half
of its key ranges, and has 33.5 MB/s and 200 requests per second each way. At 120,000 operations/s
the log writes 12.6 MB/s and flushes write 6.8 MB/s.

- Merging a leaf-parent when its buffer equals its leaves costs 6.8 MB/s of writes and 13.6 MB/s of
  reads.
- A sweep reads over half of leaves and buffers, about 3.3 GB, per cycle.
- Results take a cycle, so the horizon lags by 150 to 190 s, and over 1 GB of buffered updates
  cannot replace what they overwrite.

So reads are the scarce resource. The last point also rules out the space target of 1.5 times the
compacted size at this delay: the lag alone costs 1.3 to 1.4 times, and merging at a ratio of 1 adds
0.5. Merging sooner would exceed the write cap.

## Departures from Arge's rules

| Rule | Here | Why |
|---|---|---|
| Emptying a buffer rewrites it into the children | A slice descends as metadata; only slices too small to be worth a request are rewritten | Saves one write and one read per level. At this ratio of data to memory nothing is rewritten above the leaves |
| An insert and a delete cancel | Tombstones reach the leaves | Cancellation is wrong with overwrites and blind deletes |
| Only the latest version is kept | Versions stay until the horizon passes them | Queries are answered late, and again after a failure |
| A higher buffer is newer | Stamps decide. A leaf merge purges only below the lowest stamp that it leaves out | Updates arrive out of order, and are replayed |
| A leaf-parent is emptied when its buffer holds a memory load | It is emptied by ratio, and only its slices below the horizon | Younger slices would make the leaves keep both versions, and rewrite them twice |
| Queries descend through the buffers | They wait in their own runs, and a sweep joins them with each root-to-leaf path | Updates are never forced down for a query |
| Splits cascade, one leaf at a time | A merge streams into any number of leaves; tree nodes split and fuse at once | They hold no data, so this moves no bytes and needs no budget per round |

## Other decisions

- **The tree's shape is not stored.** The manifest lists runs and extents, and recovery rebuilds the
  tree from them, in 0.07 s for 3.25 GB.
- **One sparse file with reference-counted pages**, not a file per run: one sync per commit, one
  descriptor, and space returns by granule while most of a run is still live.
- **The index is in memory and in the manifest**, not in each extent, which would need a dependent
  read per lookup or thousands of seeks at start-up. It becomes coarser under memory pressure.
- **A sweep carries out the leaf merges that are due**, so swept ranges are read once for both.
- **The mean ratio triggers merges**, not each leaf-parent's own. Under uniform updates all
  leaf-parents would otherwise be due together.
- **The loser tree has a Huffman shape**, so the leaves, which supply half of the entries, play one
  match instead of seven.

## Measurements

A scratch harness drove the tree alone at full size, with 133 MiB, a result deadline of 150 s and
120,000 operations/s. It used real files and the production I/O queue, in virtual time, and modelled
the log's writes. Each variant ran once. Rows are cumulative and show the interval from 600 to 700 s.

| Variant | Longest delay | Read MB/s | Read requests/s | Disk GB | Peak heap |
|---|---|---|---|---|---|
| first version in virtual time | 221 s | 32.1 | 155 | 6.41 | 125 MiB |
| buffers hold 161 slices instead of 106 | 219 s | 29.9 | 158 | 6.33 | 126 MiB |
| reads planned from a sample of the queries; finer index for runs | 194 s | 24.1 | 189 | 6.12 | 112 MiB |
| 16 KiB run blocks; 20% of memory for the sweep instead of 16% | 190 s | 28.2 | 134 | 6.01 | 121 MiB |

The third variant was bound by requests, and its delay went on rising, to 241 s. The last held 165
to 190 s from 500 to 900 s, with no stall of updates, 1.07 to 1.20 bytes written per logical byte
(0.57 of them by flushes and query spills), and 1.85 times the compacted size. It reaches neither
cap: a pass that merges waits for its writes, and reads nothing meanwhile.

CPU was 1.0 µs per operation at the start and 1.9 to 2.0 µs in the steady state, on a machine whose
load was two to four times its core count. The profile is flat: 15% copies, 20% codec, 6% `memcmp`.
A sweep decodes about five rows per operation, so the cost falls if it cycles less often.

On an idle `ssd` node with 8M records, and a modelled latency of 0.3 ms per request, 1 lookup took
0.9 ms, 125 took 60 ms and 1,000 took 370 ms (980 reads, 19.6 MB). The caps alone need about 0.25 s
for that many. A scan of an idle node ran at the bandwidth cap on both profiles.

## What went wrong

- A first run in real time, with caps and rate multiplied by five, diverged to a delay of 500 s. It
  was partly bound by CPU on a busy machine, which made it useless for tuning; hence virtual time.
- That version's sweep skipped its merges when it was late. Those leaf-parents then grew, and were
  read a second time by a separate merge. A late sweep now merges too.
- The slice limit seemed to be the bottleneck of the first variant. Raising it changed nothing.
- A range that continued into the next pass could be spilled together with new queries, which would
  keep its round open for a second cycle. That is the likely cause of 100 s without a finished round
  in the third variant. Such ranges now spill separately; no run above includes this change.
- Queries on both sides of a damaged range shared an extent whose middle was never swept, so their
  round stayed open. The sweep now visits damaged ranges and sets aside only the queries in them.

## Next

- Let a pass read ahead while it waits for its writes.
- Issue the reads of a sparse pass concurrently, and add Bloom filters for slices.
- Lend the scans' memory to the sweep while no scan is open.
