# The tree's disk traffic under the flood

## Problem

The standard run held 70,000 operations/s per node, with reads at 91% of their cap, although the
tree alone had once held 120,000 ([tree.md](tree.md)).

## Roofline

A node stores two shares of L = 1.62 GB, and answers the queries of one. At R operations/s each share
receives b = 26.5 R bytes/s. C is the sweep's cycle, and T the time between two merges of a leaf.

| Stage | Bytes/s | At R = 150,000, C = 180 s, T = 500 s |
|---|---|---|
| Log writes | 84 R | 12.6 MB/s |
| Flush writes | 2 b | 8.0 |
| Query spill, written and read | 7 R | 1.1 |
| Leaf merge writes | 2 L / T | 6.5 |
| Sweep reads, which include the merges of that share | (L + b (C + T/2)) / C | 18.5 |
| Merge reads of the other share | L / T + b | 7.2 |
| Intermediate merges | none at this ratio of data to memory | 0 |

Both caps of 33.5 MB/s are reached at about 185,000. Requests are a third limit: the number of slices
is b (C + T/2) over a flush's bytes per share, and a pass divides its memory among them. A longer
delay means more slices, smaller reads and a longer delay again, so overload is a collapse.

Space is 1 + b (C + T/2) / L. The target of 1.5 at 150,000 would need T = 50 s, or 65 MB/s of
writes. The target of 1.8 bytes written per logical byte needs T of at least 380 s. No policy meets both at
this rate and delay; the thresholds meet the second.

## Method

A scratch harness ran the tree on fibers in virtual time, behind the production `IoQueue` with 0.3 ms
of latency, with the flood's operations, 24 shards of which half got queries, and modelled log
writes. To finish in two minutes it used an eighth of the records at eight times their size, and a
stand-in codec that pads blocks to the measured sizes. Figures cover 800 to 1,400 s. Each row is one
deterministic run. It has no CPU time, no imbalance between nodes, and no reads of the log.

## Changes

| Variant, cumulative | Offered | Deadline | Longest delay | Read MB/s, requests/s | Written per logical byte | Space |
|---|---|---|---|---|---|---|
| `e90a499` | 120,000 | 160 s | 449 s; held 87,000 | 33.1, 109 | | 2.10 |
| Index sized from the stored bytes, 1 MiB extents, shared passes, pacing | 120,000 | 160 s | 164 s | 30.8, 145 | 1.87 | 1.76 |
| the same | 140,000 | 160 s | 285 s | 24.7, 187 | 1.80 | 2.07 |
| the same, with one pass of the sweep at a time | 140,000 | 160 s | 332 s | 24.5, 187 | 1.78 | 2.13 |
| Flush at the rate of arrival | 140,000 | 160 s | 192 s | 30.6, 117 | 1.80 | 1.92 |
| the same | 155,000 | 190 s | 271 s | 26.8, 148 | 1.82 | 2.18 |
| Mean ratio 0.6 instead of 0.5 | 155,000 | 190 s | 218 s | 29.4, 149 | 1.73 | 2.16 |
| Unswept ranges at 1.0 while behind; a blocking flush at log priority | 155,000 | 190 s | 205 s | 29.1, 158 | 1.66 | 2.30 |
| the same | 150,000 | 180 s | 188 s | 30.7, 144 | 1.67 | 2.19 |

The four changes of the second row were not measured apart. The first row is somewhat too poor, because
the harness's long keys inflated its index; later rows count keys at their true size.

**The first gap was the index.** The earlier harness gave the tree 133 MiB, and a node gives it 114.
That halved the extents and pushed the index past its budget, where each further sixteenth doubled
the granule size, also of spilled queries. Planning a pass then read 54 B per operation of queries
that had been written at 7. It now reads 4.

**The second was the number of slices.** A flush that keeps memory full, as replacement selection
does, nearly halves it. `flush_interval` rose from 10 s to 30 s, because such a flush takes 9 s.

## What did not help

All at 155,000, against a delay of 218 s unless stated.

| Option | Result |
|---|---|
| Merge everything at 1.5 or 2 times the ratio while behind | 233 s and 331 s. Lazy merges make the sweep itself longer |
| A late sweep takes the merges' pass | 146 s, until the unswept share reached its debt limit and updates stalled for 164 s |
| 46% of memory for passes instead of 38% | 213 s; 122 requests/s instead of 149 |
| 9% of memory for queries instead of 5%, taken from the updates | 214 s |
| Leaf-parents of half the size | 264 s: every pass costs a request per slice |
| Leaf-parents of twice the size | 337 s against 254 s, probably because nearly all then mix swept and unswept shards |
| 512 MiB for the tree, at 140,000 | 40 requests/s instead of 123, but the same bytes: there is no intermediate merge to save |

## Overload

At an offered 180,000 the harness held 144,000 with a delay of 358 s, so the limit on updates keeps
the rate but not the deadline. On `growth`, 80,000 held for 800 s with a delay of 179 s and 1.44 bytes
written per logical byte; reads had then reached 90% of their cap.

## Real processes

Two nodes on two hosts with 64 million records, `hdd`, `steady`, one run each. The machine had 32
cores and a load average of 50 to 180, which made reads wait for the CPU.

| Commit | Offered per node | Deadline | Result |
|---|---|---|---|
| `e90a499` | 110,000 | 160 s | Delay of 197 s and rising after 610 s. The machine then ran out of memory |
| `c7a16f3` | 140,000 | 190 s | Collapse: 495 s after 1,150 s, at 199 requests/s of 55 KB. Reads had stayed below both caps while the load peaked |
| `a34a2d3` | 125,000 | 180 s | 600 s of warm-up and 600 s measured: delay p99 190 s, acknowledgement p99 0.33 s, no mismatch in 459 million rows |

The last run read 255 B and wrote 192 B per operation, or 1.71 per logical byte, with a peak memory of
212 MiB. Its delay rose by 20.6 s where 20 are allowed, so the benchmark did not count it as sustained
and reported 120,667.

After the collapse, a pass divides its memory by its numbers of runs. With a fixed sixth, 110 runs of
queries would be read 9 KB at a time. In the harness this changed 188 s to 185 s.

One node with 2 GiB and 8 threads did not hold 1.2 million operations/s: its event loop was saturated,
about a quarter of it by sorting and compressing. Workers now do that for updates. The gain was not
measured.

## Not built

- **A denser block format.** Measured sizes are 52.1 B per update and 18.6 B per query in the log,
  45.1 B per buffered entry and 51.5 B per leaf record, against an entropy of about 47 B for the last.
  By estimate, shorter plane headers, deltas and exceptions save 4%, and entropy coding 8% for twice
  the codec's CPU time. Blocks of 32 KiB for updates measured 44.0 B, and double a pass's decoders.
- **Filters and timestamp bounds.** In one cycle each block of the leaves receives about 60 uniform
  lookups, so a flood could skip none. Ten bits per buffered entry would be 80 MB.
- **Skipping untouched leaves within a merge.** Uniform overwrites reach every block in both mixes.

## The model in development builds of 0.3.0

Each column is one run of a node that starts with 64 million records and answers the queries of half of them, with
121 MiB for the tree. The rate keeps both bounds; `hdd`, `growth` held 120,000 with one seed of three. Bytes are per completed operation, with the
log's.

| | `hdd`, `steady` | `ssd`, `steady` | `hdd`, `growth` | `ssd`, `growth` |
|---|---|---|---|---|
| Operations/s | 180,000 | 340,000 | 115,000 | 220,000 |
| Result delay p99 | 168 s | 76 s | 170 s | 93 s |
| Written, read | 172, 171 B | 179, 180 B | 235, 256 B | 228, 242 B |
| Mean share of the write cap, of the read cap | 91%, 90% | 90%, 90% | 78%, 85% | 77%, 82% |
| Read requests per second | 83 | 172 | 70 | 192 |
| Space, as a multiple of the compacted size | 2.47 | 2.38 | 1.18 | 1.21 |

At 140,000 operations/s, `steady` takes 2.08 times the compacted size and writes 181 B. On `growth` the figures hold for
the length of a standard run: the sweep grows with the table, and sets the rate by its last cycle.

| `steady`, by table size | Bound | Offered | Completed | Result delay p99 | Written | Height |
|---|---|---|---|---|---|---|
| 4 times the memory | 50 s | 150,000 | 148,000 | 37 s | 191 B | 3 |
| 16 times | 200 s | 150,000 | 150,000 | 136 s | 186 B | 3 |
| 32 times | 400 s | 150,000 | 149,000 | 311 s | 176 B | 3 |
| 4 million records with 6 MiB for the tree, on `ssd` | 100 s | 30,000 | 30,000 | 40 s | 254 B | 4 |

At 64 times the memory, with a bound of 800 s, `hdd` holds 90,000 operations/s at about 200 B each, but not 120,000:
requests reach their cap.

| Overload of `hdd`, `steady` | Offered | Completed | Acknowledgement p99 | Result delay p99 |
|---|---|---|---|---|
| 3 bounds at 150% of 175,000 | 262,500 | 178,000 | 3.6 s | 207 s |
| the second bound after it | 140,000 | 153,000 | 0.03 s | 147 s |

In virtual time, with a build shortly before `ae8d645` and 32 million merged records, scans read at 99% of the bandwidth cap on both
profiles, alone or eight at once. On `ssd`, 125 lookups took 29 ms and 1,000 took 234 ms.
