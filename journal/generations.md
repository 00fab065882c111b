# Merging past the horizon, and promoting slices

## Problem

Results take one cycle of the sweep, so the horizon lags by a cycle. Every pass read a cycle of updates that it
could not merge. A late result held the horizon longer, which lengthened the next cycle, which made results later
still. But once a pass has answered its queries, only a repeated or late query, an export or a backfill needs the
old versions of its keys.

## Design

A leaf merge treats the node's durable stamp as the horizon, and keeps its inputs as a *generation* until the real
horizon has reached that stamp. [The manual](../docs/internals/tree.md#generations) has the rules. The options below were
compared by reasoning, not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Up to which stamp | The durable stamp. Recovery replays nothing below it, and first-time queries below it have reached the tree | The lowest waiting query of the tree: it is a cycle old, like the horizon |
| Stamps and tombstones in the new leaves | Purged, as in any merge | Keeping them makes the output a subset of the inputs, which is safe whatever arrives later. It would enlarge the leaves by 5% to 12% (calculated), about the whole gain |
| A pass with queries on both sides of the stamp | One snapshot: the old leaves, and every slice since. Later merges therefore keep their slices too | Two passes, or old and new leaves with a filter on stamps. Both read the leaves twice, and after a failover, when time is shortest |
| When the inputs are kept | Once, for the whole range, at the first installation | At each installation: every slice would be cut into about 8 extents, some 8 MB of index at the standard size |
| The limit | Two generations per key | One: the horizon passes a generation at about the time of the next pass. None: an old reader's cursors grow without a bound |
| A leaf merge at the limit | Reads the generations and removes them | Forbidding it: under a long export, leaf-parents could never split |
| Short of space | Undo the merges by a metadata edit | Only stopping new ones: the space would stay taken for as long as an export runs |
| Expiry in the manifest | Follows from each checkpoint's horizon | A record of its own |

Purging needs a promise that nothing older arrives later. Two things break it. A backfill adds old versions, so its
ranges respect the horizon. A layout change adds copies with stamp 0, so no merge passes its stamp. The tree
checks the promise for every update.

## Measurements

`tree_model --nodes 1`, `hdd`, seed 1, one run each, with the merge thresholds of 0.2.0 (commit `c7fb6b1`).
`--respect-horizon` is the only difference. Bytes are per completed operation; space is a multiple of the
compacted size.

| `steady`, offered | Past the horizon | Completed | Delay p99 | Read, written | Read requests/s | Space |
|---|---|---|---|---|---|---|
| 150,000 | no | 151,300 | 189 s | 200, 185 B | 155 | 2.51 |
| 150,000 | yes | 148,100 | 173 s | 194, 197 B | 108 | 2.57 |
| 154,700 | no | 145,900 | 207 s | 202, 195 B | 157 | 2.58 |
| 154,700 | yes | 152,200 | 179 s | 190, 194 B | 115 | 2.62 |
| 168,750 | no | 107,500 | 432 s | 202, 226 B | 197 | 3.17 |
| 168,750 | yes | 145,700 | 292 s | 172, 204 B | 188 | 3.36 |
| 187,500 | no | 121,500 | 561 s | 168, 140 B | 199 | 3.47 |
| 187,500 | yes | 165,300 | 424 s | 170, 152 B | 166 | 3.22 |

- With those thresholds the peak rose from 152,300 to 157,000: 3%, where the byte model calculates 9%. They spend the
  gain on earlier merges, and writes are then at 86% of their cap.
- The larger effect is on overload, where about 36% more is completed. Past the peak, requests were the limit, and a pass
  now meets about 35 slices after a merge.
- On `growth` the peak is 103,900 either way, and space rises from 1.17 to 1.23. Merges there free little.
- At 157,000, 15 of 227 passes read a generation. The likely cause is merges of swept keys outside a pass, which passed
  queries that were still waiting.

The same comparison with the scheduler and the columnar blocks, just after `c6e4e46`. Each cell has seeds 1 and 2.

| `steady`, offered | Past the horizon | Completed, thousands | Acknowledgement p99 | Delay p99 | Read, B | Written, B | Read requests/s | Space |
|---|---|---|---|---|---|---|---|---|
| 160,000 | no | 159, 158 | 0.03, 0.03 s | 167, 168 s | 191, 195 | 172, 175 | 103, 99 | 2.29, 2.25 |
| 160,000 | yes | 157, 160 | 0.03, 0.03 s | 167, 165 s | 171, 170 | 183, 179 | 72, 74 | 2.34, 2.36 |
| 172,000 | no | 167, 170 | 0.04, 0.04 s | 186, 182 s | 187, 185 | 171, 170 | 126, 116 | 2.45, 2.44 |
| 172,000 | yes | 173, 172 | 0.05, 0.05 s | 172, 177 s | 158, 159 | 175, 174 | 75, 75 | 2.45, 2.46 |
| 180,000 | no | 174, 171 | 3.8, 5.4 s | 192, 202 s | 175, 176 | 169, 164 | 121, 124 | 2.50, 2.53 |
| 180,000 | yes | 178, 175 | 1.5, 0.05 s | 185, 180 s | 160, 162 | 171, 175 | 95, 86 | 2.57, 2.55 |
| 200,000 | no | 172, 155 | 6.2, 6.3 s | 226, 224 s | 170, 196 | 150, 169 | 117, 120 | 2.57, 2.48 |
| 200,000 | yes | 178, 184 | 6.2, 6.1 s | 225, 221 s | 157, 160 | 157, 154 | 111, 106 | 2.86, 2.67 |

Without generations both seeds miss the acknowledgement bound at 176,000; with them one seed holds 180,000, and the other
176,000. So the peak gains about 3% again. Reads fall by 15% and requests by 38% at 172,000, but writes are then at 90% of their
cap, and generations save none.

## Tests

| Fault put in on purpose | Caught by |
|---|---|
| A merge purges in a range that is being backfilled | `BackfillRevivesNoDeletedRecord` |
| A history scan reads the current generation; a reader omits the slices of later generations | `NewQueriesReadNoOldVersions` |
| A drop leaves the generations | `DropRemovesOldVersionsToo` |
| A snapshot of the manifest omits them | `StalledHorizonKeepsAtMostTwoGenerationsOfAKey` |
| The scrubber skips them | `ScrubberFindsDamageInAPreviousGeneration` |
| Merges pass the stamp of a layout change | the simulator, at seed 39 of a run from seed 0 |

Sixty random scenarios of the simulator created at least 4,123 generations, read one 9,748 times and undid 157 merges.

A test on an overfull disk showed that undoing a merge frees nothing until the manifest can commit, so it must start well
before the disk is full.

## Promoting appended slices: not adopted

On `growth`, a busy merchant's new keys fill whole granules of a run and lie between two leaf keys. Such a part could become
a leaf by a metadata edit. The byte model calculates 11% for that, from 37% to 41% of new keys.

**An upper bound.** The model's disk charged only a fraction of every leaf merge's writes, and of its reads outside the
sweep. That ignores every cost of promotion. Means of seeds 1 to 3, on an early version of the scheduler:

| Charged | Completed of 130,000 offered | Delay p99 at 105,000 |
|---|---|---|
| 100% | 117,800 | 202 s |
| 63% | 122,900 | 171 s |
| 0% | 119,200 | 163 s |

**A prototype**, in commit `83499b4`, which the next one removes. For
each new run it finds the sequences of granules that overlap at most one leaf granule, reads that granule to find the
gap, and moves the part inside the gap to the leaves. `PROMOTED_SEEKS` is the smallest part, in units of 168 KB.
`tree_model --nodes 1 --mix growth --respect-horizon`, seeds 1 to 3, on a later version of the scheduler:

| Smallest part | Promoted, of the last 40 runs | At 105,000: acknowledged | Delay p99 | Read requests/s | Written MB/s | At 130,000: completed | Delay p99 |
|---|---|---|---|---|---|---|---|
| none | 0 | 105,000 | 167 to 176 s | 75 | 23.1 | 113,800 | 190 to 203 s |
| 8 | 11% to 13% | 105,000 | 174 to 184 s | 92 | 23.3 | 115,000 | 219 to 245 s |
| 3 (seed 1) | 11% to 12% | 102,800 | 191 s | 104 | 21.8 | 95,500 | 267 s |
| 1 | 14% | 96,800 | 224 to 237 s | 133 | 20.4 | 101,200 | 253 to 279 s |

It gains nothing within the bound. It promotes a third of the calculated share, saves no writes at an equal rate, and adds
requests: one for each candidate, and one per promoted leaf in every later pass. The model also omits that a promoted record
keeps its stamp, and takes 59 bytes instead of 50 in every sweep. The prototype counts each promoted part as a whole leaf
towards the fan-out, and a later merge rewrites it. A version without those two flaws would still be limited by the upper
bound, whose gain in completed operations is 4%. The rate on `growth` is set by the bytes that the last sweep reads, and
promotion removes none of them.
