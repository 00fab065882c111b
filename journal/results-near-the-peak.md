# Results near the peak

## Problem

Results should take at most 1 bound without a fault, 1.5 in a rolling restart, and 2 with a lost host or a slow disk. With a bound of 40 s, they took up to 53, 73, 138 and 84 s, and no run had recorded why.

## Where the time goes

0.9.0 ran `python -m benchmarks.failures none host_lost --bounds 6 --output-directory DIR` once, on cores that it shared with builds. The timelines have each node's counters.

| Scenario | Longest result, s | The last node |
|---|---|---|
| None | 54 | In the window of a delay of 51 s, it never paused. Two merges of unswept keys ran within 40 s, each for about 14 s with three quarters of the reads, at a merge debt of only 0.2 to 0.5. The sweep read its 110 MB about twice meanwhile, since a query waits for a cycle and a pass |
| | | Cycles varied from 13 to 30 s, against the 30% that the pauses allow for. The disks read for about three quarters of the time |
| Host lost | 121 | 30 s had passed before the loss. For the next 30 s, its sweep mostly [waited for the lost gateway](bugs/lost-gateway-stalls-the-sweep.md). For 60 s more it swept 200 MB instead of 110, beside a repair and the log's copies, which took up to half of its reads |

After the first results, the delay stays at 50 to 75 s. Up to 26 s of that precede the acknowledgement: seven nodes admit less than the offer, and the benchmark counts from a batch's scheduled time.

## Runs

`--bounds 4`, ten clusters at once with 3 cores each, on 32 AMD EPYC cores that ran nothing else. The builds alternated three times. Each figure is one run's longest result delay in seconds, and no run had a mismatch.
In the first run of every later build, the host made the cores wait for 469 s in all, against 2 to 80 s in the others.

| Build | None (target 40) | Rolling restart (60) | Host lost (80) | Slow disk (80) |
|---|---|---|---|---|
| 0.9.0 | 38 to 51 in 12 runs; median 41 | 59, 61, 62, 54, 61, 56 | 99, 92, 94, 76, 124, 73 | 94, 79, 83, 73, 75, 84 |
| **The fixes for a lost host** | 42, 41, 41 | 55, 56, 65 | 83, 73, 81 | 77, 82, 88 |
| A: and pauses by the longest recent cycle | 45, 47, 42 | | | |
| B: and no merge starts outside a pass while results need over 75% of the deadline and the debt is below 0.6 | 38, 37, 40 | | | |
| C: and such a running merge reads with an equal share | 41, 38, 43 | 53, 64, 50 | 80, 81, 81 | 74, 138, 81 |

The rolling restarts had not ended after 4 bounds. With a lost host, acknowledgements took up to 16 to 32 s before, and 7 to 26 s with the fixes.

**Every target is still missed in some run,** by at most 10% with the fixes. They remove the worst case of a lost host, and change nothing else measurably.

## Not kept

- **A** did not help, so the pauses are not the cause without a fault.
- **B** may gain 3 s, but three runs cannot show that against a spread of 13 s, and C, which includes it, gained nothing. [The highest rate](merges-at-the-write-cap.md) depends on the merges' share, and was not measured with it. It is the first thing to try again.
- **The model** could not choose among them. With 4 nodes of this size, it keeps a p99 of 35 s even at 39,000 operations/s per node. It has no levelling, of which the real run had 53 moves.
- **Leaving the waits for a slow client out of the cycle** would admit more commits while their results cannot be delivered, which makes those later. It was not built.

## What stands in the way

A repeated batch has waited for up to a deadline, and then takes a whole cycle of a node with more keys: 32 s, 3 s for the detection, and about 40 s. Less needs [completion by key range](host-loss.md#fourth-series-one-node-of-eight) instead of by round.
