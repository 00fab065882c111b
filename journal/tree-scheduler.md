# One scheduler for merges, the sweep and the update rate

## Problem

Offered 120,000 operations/s per node, the standard run of `f21e2da` completed 96,750 with results after 495 s.
The merge thresholds, the pacer and the throttle came from harnesses that were never committed, and none of those
had a second node, reads of the log, or a run long enough to collapse.

## The model

`benchmarks/tree_model` runs the production tree and codec on fibers. Memory, tables and bandwidth are divided by 8,
and entries are 8 times as large and incompressible, so the numbers of requests, extents, slices and passes are the real
ones. With the old code at 140,000 it read about 215 B and wrote 192 B per operation; two real nodes had 211 and 205.
Every figure below is one run of one node on `hdd`, `steady`, unless stated. Differences of 10 s or 3% are noise.

| Old code | Acknowledged | Delay p99 | Read requests/s |
|---|---|---|---|
| 160,000 | 160,000 | 185 s | 103 |
| 165,000 | 165,000 | 215 s | 122 |
| Byte scale 16, two nodes, one 17% larger, 120,000 | 120,000 | 177 s | 135 |
| the same, 130,000 | 130,000 | 328 s and rising | 156 |
| the same, 140,000, for 5 bounds | 92,000 | 518 s | 191 |
| Byte scale 16, two bounds after an overload, 120,000 | 76,000 | 636 s | 198 |

The collapse goes through the request cap. A late horizon means more slices, smaller reads and a slower sweep. The old
throttle began only after the deadline was missed, and its 0.75 updates per record were about 210,000 operations/s.

Mistakes and limits of the model:

- A byte scale of 16 has 40% too many requests, because the 4 KiB alignment is not scaled. The default is 8.
- The sample for planning reads covered all queries, as in the previous harness, so queries were read twice. A sample of
  16 per leaf then made dense ranges look sparse (157,600 against 165,600 at 170,000). It is 64.
- Tombstones are padded to give the mean size of `steady`, so the flushes of `growth` are about 7% too small.
- Its nodes have independent keys. There are no rounds, moves or failures, and CPU time is 8 ns per byte read.

## Options, in the order tried

Block format 1, up to the last table.

| Change | Offered | Acknowledged | Delay p99 |
|---|---|---|---|
| Limit from the predicted cycle; merges read at foreground priority until the sweep is late (byte scale 16) | 160,000 | 151,000 | 268 s |
| Merges always at background priority | 160,000; 170,000 | 159,200; 141,700 | 204 s; 199 s |
| Early, evenly paced merges instead of a mean ratio | 165,000 | 152,900 | 195 s |
| Deleted leaves cost nothing to rewrite; space 2.33 instead of 2.46 | 165,000 | 145,800 | 197 s |
| From there: swept ratio 0.7; 1.1; unswept 1.5 instead of 2 | 165,000 | 149,900; 147,700; 147,200 | 213 s; 201 s; 219 s |
| From there: every pass merges while behind | 165,000 | 148,200 | 210 s |
| Merges past the horizon | 175,000 | 163,800 | 210 s |
| Three passes instead of two | 175,000 | 146,800, at 169 requests/s | 210 s |
| No limit on updates; merges in the background | 175,000 | 175,000 | 263 s |
| No limit; one merge at a time, in the foreground, and almost none of swept keys outside a pass | 175,000 | 175,000 | 233 s |
| The limit compares like with like; swept keys wait for the sweep | 170,000 | 165,600 | 201 s |
| Ratios of 1.1 and 2.5 instead of 0.85 and 2 | 170,000 | 166,200 | 192 s |
| Ratios that grow with the cycle, to keep space low below the peak | 165,000 | 165,000 | 178 s |

- **A wrong guess.** The early losses looked like a lack of bandwidth. They were dips of the limit to its floor: the
  stored bytes included partly swept leaf-parents, and the measured cycle did not. The limit has a high gain, so 5% of
  error is half the rate.
- **A merge in the background holds its pass all the time,** at a fifth of the reads. The sweep then has one pass, which
  alternates between waiting for writes and waiting for reads.
- **Dead ranges.** A fully deleted leaf-parent has a ratio of 1, so an unswept one was never due. Leaves grew to 118% of the
  live records, mostly in the large merchants.
- **A deadlock in the first version.** Swept keys could cause a debt while no merge of them was due and no query came. A property
  test found it in one seed of eight. `DebtLowersTheRateGraduallyAndAlwaysHasAMerge` now covers it.
- **The repair test** failed or passed at random with the ratios. The insert limit dipped below the committed bytes just before
  the repair ended, and admission then refused a batch instead of holding it. The cap on the ratios for a short disk was added
  while looking for that, and has only a unit test.

| Block format 2 | Offered | Acknowledged, completed | Delay p99 |
|---|---|---|---|
| As committed | 175,000 | 175,000, 173,800 | 171 s |
| `--respect-horizon` | 175,000 | 169,300, 165,200 | 191 s |
| 96 shards instead of 24 | 165,000 | 165,000, 160,100 | 164 s |
| Two nodes, one 17% larger | 150,000 | 146,700, 144,900 | 186 s |
| A cycle may take the whole deadline | 185,000 | 179,600, 190,900 | 209 s |
| the same, in overload | 262,500 | 194,000, 178,400 | 217 s |
| the same, and a limit on the expected delay | 262,500 | 178,000, 165,200 | 212 s |
| **95% of the deadline** | 262,500 | 179,700, 165,500 | 195 s |
| `growth`, the whole deadline | 120,000 | 117,400 | 189 s |
| `growth`, as committed | 110,000 | 110,000 | 175 s |
| `growth`, with a freed fraction of at least 0.1 instead of 0.25 | 115,000; 120,000 | 115,000; 113,700 | 174 s; 172 s |
| `steady` with that | 175,000 | 174,400, with an acknowledgement p99 of 0.88 s | 179 s |

The lower fraction gains up to 5% on `growth` only by postponing merges beyond the run, and delays the first merges after a load.

## Real processes

Two nodes on two hosts of a loaded machine, `hdd`, 8 million records each, a bound of 50 s, 150,000 operations/s per node, one
run. A timeout ended it before its report, so there are only its progress lines. In 100 s of warm-up and 90 s of measurement
they showed no backlog and no mismatch, acknowledgements within 0.2 s and delays below 40 s. The model has a delay of 41 s at that size.

## Not solved

- **32 times the memory** ([solved since](large-trees.md)). With 64 million records and a bound of 400 s, 150,000 falls to 79,000 acknowledged (441 s), and 130,000 to
  86,000 (507 s). The old code also collapses: 97,000 and 679 s. Requests reach 190 per second first, and then reads stay at their cap
  while buffers shrink, so something reads far more than the stored bytes. The cause is not established. Candidates are passes
  that read a generation after a merge outside a pass, slices that stay in the root, and a coarse index.
- **165 bytes written.** The log, flushes and spills take 131. The remaining 34 need ratios that put space above 2.7.
- **Overload reads the log,** about 2 MB/s, because 32 uploaded batches wait for their commits and fill the segment cache.
- **The coordinator's gates** are unchanged. The tree's credit reaches them only as backlog.
- **Alternating sweeps** were not run. The model would need each shard's queries to change replica exactly at its pass. By
  calculation they save the second replica's 6 MB/s of reads. That helps `growth`, but `steady` is now limited by writes.
- The effect of the random phase was not measured.
