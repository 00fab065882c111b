# Spreading a burst from its first round

## Problem

On 1,000 processes, one node applied all of a burst of 50 million inserts into one range, 7.0 GiB. The benchmark called the burst applied
after 140 s, but other clients waited 478 s for a result, with an empty backlog.

The burst was larger than a quarter of its table, so its range was scattered. A scattering is a backfill: the old replicas receive every
update until they are removed. On 1,000 nodes the whole burst fits in a few rounds, which are planned before that. The same happened to a
burst into a table with a single record, through its placement.

With `python -m benchmarks.node_balance --scenarios burst` and 0.3.2, seeds 201 to 203, the fullest of 64 nodes applied 9.7 times the mean each time,
and the p99 of other clients' results was 45, 42 and 43 s. In the simulator, the fullest had 15.6 times the mean by the time that the rounds were
closed, and 14.1 times with `--burst-target tiny`.

## Why results waited after the burst was applied

A round is closed by one replica of each range, and results need every node that is up. The new replicas closed the rounds. The old query node
cannot be removed until it has answered its rounds, so it went on writing all of the burst at its disk's cap, only to drop it. Then it had to
merge what it had written before it applied any further round. Meanwhile it answered nothing for its other shards.

`python -m benchmarks.node_balance --scenarios burst --records-per-node 40000 --seconds 90` shows this with 0.3.2, on 64 nodes with 2 MiB/s each:

| Second | Backlog | Closed round | The old query node's round | It has applied | written | read for sweeps and merges | Result delay |
|---|---|---|---|---|---|---|---|
| 28 | 331 MiB | 128 | 126 | 55 MiB | 34 MiB | 8 MiB | 5 s |
| 90 | 0 | 170 | 132 | 404 MiB | 158 MiB | 8 MiB | 67 s |
| 102 | 0 | 251 | 134 | 463 MiB | 180 MiB | 9 MiB | 79 s |
| 114 | 0 | 330 | 134, with a merge debt of 374% | 463 MiB | 197 MiB | 32 MiB | 65 s |
| 121 | 0 | 368 | 134, and declared `joining` | 463 MiB | 208 MiB | 44 MiB | 1 s |

Sweeps were suspected, and read next to nothing. At this run's 0.36 written bytes per applied byte, 7.0 GiB take 320 s at the 8 MiB/s of the
1,000-node run (calculated), which is two thirds of its wait. The merge debt that follows plausibly is the rest; that run's counters were not kept.

So nothing is wrong with results or closing. No node may be given the burst.

## Options

| Option | Verdict |
|---|---|
| **Stripe every shard to which one batch gives a hot range's worth of bytes** | Chosen. A striping applies from its stamp on, so the old replicas get none of the batch |
| Stripe the whole shard, or only the span of the burst's samples | The span: results wait for the copy, and the neighbours' records need none |
| Scatter, and hold the burst until the old replicas are removed | They first answer their queries, which takes up to the result deadline under a flood. Chosen only for a small table's placement, since striping would hash that whole table |
| Stop the updates of a retiring replica once its successors are complete | The rounds are planned before that, and it would be a third state of a replica |
| Smaller rounds while replicas retire | Updates are planned in order, so every other client would wait too |

## Results

With `simulate_scale --nodes 64 --nodes-per-gateway 8 --cores-per-host 2 --phases burst` and seeds 101 to 103, the fullest node has 1.13, 1.21 and 1.18
times the mean with `--burst-target range`, and 1.09, 1.08 and 1.08 with `tiny`.

The striped range is the burst's key prefix, which includes later appends. Only if that is too large to copy, it is the span of the burst's own samples.
