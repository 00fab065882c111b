# Merges at the write cap

## Problem

At 170,000 operations/s per node, the standard run used 90% of both disk caps. In the model, 0.8.0 held 190,000 with one of two seeds.
Offered 200,000 without a limit on updates, it wrote at 96% of the cap but read at only 79%, and results took 250 s.

A trace of every pass showed three causes.

| Observation | Cause | Change |
|---|---|---|
| One leaf-parent had 100, 121 and 140 slices in successive cycles, and its pass took 1,491 requests. Such passes read 3 to 4 MB/s and never merged | Deletes of the oldest records advance through it. Each pass found 8 further leaves that no query needed, split them off, and then did not merge because its range was no longer one leaf-parent | A pass that reads half of a leaf-parent merges all of it if that is due |
| Reads were idle while both passes waited for their merges' writes | Every swept leaf-parent above a ratio of 1.1 merged, also beside another merge | Beside another merge it takes a ratio of 2.4. Alone, it merges from 0.8 |
| Writes were idle while a merge of unswept keys waited for its reads | It reads four bytes for each that it writes, in smaller requests than the other pass, and both were served in turn | A merge's reads have a class of their own, with three times the weight |

The ratio of unswept keys first grew by up to 2 instead of 1.4, as in the next table. It is now 1.5; see [After a load](#after-a-load).

## Each change by itself

`tree_model --nodes 1 --rate 200000 --warmup 5`, in virtual time, with the sweep's limit on updates switched off so that the delay shows the capacity. Each cell has seeds 1 and 2.

| Variant | Result delay p99, s | Read, MB/s | Written, MB/s |
|---|---|---|---|
| 0.8.0 | 259, 249 | 26.0, 26.9 | 32.0, 32.4 |
| Only the merge of a partly read leaf-parent | 233, 230 | 26.1, 25.4 | 32.5, 32.3 |
| **All changes** | 173, 184 | 32.1, 31.1 | 32.0, 31.8 |
| Without that merge | 199, 233 | 30.7, 28.9 | 31.3, 30.9 |
| With a second merge from 1.1 | 237, 234 | 26.5, 26.1 | 32.6, 32.6 |
| With the unswept factor at 1.4 | 204, 185 | 31.3, 32.0 | 32.1, 32.4 |
| A prototype with similar ratios, whose merges read in the log's class | 171, 170 | 32.5, 32.1 | 31.7, 32.0 |
| The same without that priority | 191, 217 | 31.9, 31.3 | 30.7, 30.8 |

The first change by itself made 190,000 worse, with 206 and 187 s instead of 189 and 185 s: the skipped merges had saved writes.

Other variants at 200,000, on prototypes:

| Variant | Result delay p99, s |
|---|---|
| Only higher ratios: 1.5 for swept keys and 3.9 for the others, with a second merge from 2.0 | 193, 192 |
| A second merge from 1.6; from 2.4 | 199, 181; 170, 190 |
| A single merge from 1.04 instead of 0.8 | 184, 179 |

## After a load

The first real run at 200,000 fell behind in its first cycle and never caught up. At 190,000, acknowledgements took up to 11 s during the warm-up.
A load leaves half of the leaf-parents with buffers of 4 to 6 times their leaves. Those looked overdue, and the sweep did not yet count as behind, so both
passes merged, for 60 to 80 s each. Such a merge frees little: one wrote 247 of 284 MB. The limit on updates then halved the rate.

**The model had hidden that,** because it drains for 20 s without writing a log. Without that drain, at 197,000, seeds 4, 6, 7 and 8:

| A second merge | Unswept factor | Result delay p99 in the warm-up, s | In the measurement |
|---|---|---|---|
| From the due ratio, at most 2.4, or earlier if the sweep is not behind (2 and 1 bounds; seeds 4 to 7) | 2 | 196, 180, 183, 195 | 188, 165, 151, 201 |
| Never | 2 | 169, 160, 171, 179 | 196, 169, 205, 159 |
| From 2.4 / *f*, for a freed fraction *f* | 2 | 201, 187, 164, 209 | 167, 168, 173, 167 |
| From the due ratio, with the expected new keys counted as leaves | 2 | 197, 179, 187, 204 | 164, 165, 169, 168 |
| With twice those keys | 1.5 | 178, 187, 169, 204 | 213, 178, 177, 173 |
| **With those keys, and from 1 / *f* times the due ratio** | 1.5 | 171, 187, 170, 209 | 171, 169, 167, 172 |

Without any second merge, some leaf-parents miss their turn for many cycles, and requests rise to 150 per second. The remaining 209 s come from pauses: the
first cycle is sparse and cheap, so the second one pauses before it meets the large buffers. No acknowledgement was late in that run.

- The rule first applied to every second merge. Two tests of generations then failed: on an uncapped disk with only overwrites, a sweep skipped merges that took no
  time. It now applies only if the sweep is behind, or the merge would take over 5% of the deadline.
- The unswept factor of 2 gains about 10 s at 200,000, but takes space to 2.9. It was also suspected of driving nodes of 128 MiB into their request cap under an
  overload. One further run with both factors at 1.4 was no better, so that suspicion is unconfirmed.

## Result in the model

`tree_model --nodes 1`, with the limit on updates. Each cell has seeds 1, 2 and 3. A rate holds if all of it is acknowledged within 1 s, and results keep the bound.
The rows after the first two precede the rule's restriction to long merges, and [its last correction](#real-processes). With both, seed 1 has 83 s on `ssd` and 183 s on `growth`.

| Options | Build | Acknowledged, thousands | Result delay p99, s |
|---|---|---|---|
| `--rate 200000` | 0.8.0 | 181, 175, 181 | 169, 204, 164 |
| | after | 200, 200, 200 | 183, 193, 188 |
| `--log-data-fragments 3 --rate 220000` | 0.8.0 | 192, 214, 215 | 164, 197, 220 |
| | after | 220, 220, 220 | 183, 205, 178 |
| `--profile ssd --rate 380000` (bound 100 s) | 0.8.0 | 357, 369, 380 | 84, 83, 104 |
| | after | 380, 380, 380 | 80, 88, 80 |
| `--mix growth --rate 120000` | 0.8.0 | 120, 120, 120 | 189, 176, 216 |
| | after | 120, 120, 120 | 183, 180, 174 |

With seed 1, 205,000 has results after 208 s. Space is 2.06 times the compacted size at 140,000 (2.10 before), 2.25 at 170,000 (2.35) and 2.7 at 200,000.

## Real processes

Each column is one run with 32 million records per node, `hdd`, `steady`, a drain of 10 s, 800 s of warm-up and 600 s measured, on a tmpfs. The two later runs overlapped on the same
8 cores, beside up to three models. Builds and tests kept the machine's other cores busy. Both had a trace of their passes compiled in. No run had a mismatch.

| Build | 0.8.0 | The first three changes | Also one merge after a load, with twice the new keys |
|---|---|---|---|
| Nodes | 8 | 4 | 3 |
| Offered and acknowledged per node | 170,000 | 190,000 | 195,000 |
| Longest acknowledgement in the warm-up, in the measurement, s | 0.7, 0.3 | 10.7, 0.3 | 0.3, 0.5 |
| Longest result delay in the measurement, s (bound 200) | 187 | 174 | **211; p99 206** |
| Read, written per acknowledged operation, B | 176, 176 | 170, 166 | 164, 164 |
| Written by the log, flushes, merges | 73, 52, 43 | 73, 53, 32 | 73, 54, 29 |
| Share of the read cap, of the write cap | 89%, 89% | 96%, 94% | 95%, 95% |
| Trees over their compacted size | 2.4 | 2.8 | 2.9 |
| Peak memory of a node, MiB | 228 | 243 | 225 |

Both later builds had an unswept factor of 2. The run at 190,000 was stopped after its last measured results, to free memory, so its figures are from progress lines and counters.

**The run at 195,000 missed the bound,** and its delay was rising. Its trace showed a flaw of the rule for new keys: a leaf-parent that receives only appends
never reached the ratio for a second merge. One grew to 169 slices and 645 MB over 120 MB of leaves, and its passes took 44 to 51 s. New keys now count only with the weight 1 − *f*,
so they matter after a load and not in a steady flood. No real run has that correction.

Shorter runs alternated on 8 cores of their own, with 4 nodes of 128 MiB and 4 million records each, a bound of 25 s, 175,000 operations/s offered, and 50 s each of warm-up and measurement.
There was no time for three pairs. The later build has all but that correction, and also the new limit on updates and upload window, so the gain is not the merges' alone.

| Build | Completed per node | Acknowledgement p99, s | Result delay p99, s | Read, written per operation, B | Operations per server CPU-second |
|---|---|---|---|---|---|
| 0.8.0 | 147,000 | 18.3 | 41 | 212, 182 | 241,000 |
| Later | 175,000 | 0.1 | 25 | 180, 178 | 273,000 |
| 0.8.0 | 143,500 | 7.8 | 34 | 215, 208 | 205,000 |

## What remains

At 200,000, the log, flushes and spilled queries write 26.5 of the 33.5 MB/s, and merges the 5.5 that keep the reads below their cap. Both caps are then 95% used, so a higher rate needs fewer bytes.

**A denser block format was not built.** A count of the bytes in each plane shows that most are random.

| Bytes per entry | Log update | Run update | Leaf record |
|---|---|---|---|
| Random: transaction, card, address and device | 26.7 | 26.5 | 36.0 |
| The merchant's id and descriptor | 7.5 | 2.3 | 0.1 |
| Timestamp | 4.0 | 3.6 | 3.4 |
| Stamp | 2.0 | 2.7 | 0 |
| Masks, descriptors and block headers | 1.3 | 1.6 | 0.6 |
| Other columns | 7.1 | 6.0 | 8.3 |
| **In all** | **48.6** | **42.7** | **48.4** |

The log's counters match these sizes, at 73 B per operation, so its padding is negligible. The other gains are estimates.

| Option | Gain per operation | Objection |
|---|---|---|
| [Parity in the log](log-parity.md) | 24 B written | Exists as an option, and is not yet proven under faults at the peak |
| The second replica's merges answer the queries | 34 B read | Needs the replicas of every shard to sweep in turn |
| A dictionary of merchants across segments | 8 B written | Segments would no longer decode by themselves |
| Entropy coding of planes | 3% of all bytes | A new format, and more CPU time |
| One stamp for the updates of a segment that no query of their batch reads | 2.5 B written | A join in the gateway |
| Blocks of 32 KiB in runs: 42.0 B instead of 42.7 | 0.8 B written, 1.5 B read | A tenth of a pass's memory for reads |
