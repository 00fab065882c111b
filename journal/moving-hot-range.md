# A hot range that moves

## Problem

With `--hot moving`, 30% of the flood goes to one of 16 merchants with old records, and to the next one after 10 s. The quick run kept 77% of its rate, with results in 2.3 bounds.

## Where it went

The quick run at a quarter of its size, disk bandwidth and rate needs little CPU time, and shows the same loss. It ran on a shared machine with a load average of 40 to 150.

```sh
buftree bench flood --memory 64MiB --records-per-node 1000000 --batch-size 25000 --rate 270000 --hot moving --seed 7 \
    --result-delay-bound 25s --drain-seconds 50 --warmup-seconds 30 --seconds 90 --timeline FILE \
    --node-argument=--disk-bandwidth=8MiB --coordinator-argument=--round-bytes-per-node=1MiB \
    --coordinator-argument=--cooling-bytes-per-node=1GiB --coordinator-argument=--min-move-bytes=512KiB
```

In the timeline of 0.9.0, every merchant was scattered, once per 10 s. That brought no relief: the old replicas take the updates until the backfills end, and two nodes applied twice
the others' bytes throughout. The backfills ran almost without a pause, and took up to a quarter of the hot node's reads. Its sweep fell behind, with cycles of up to 57 s, and commits then waited for `sweep`.

## Change

- For a quarter of a cooling period after a range was spread, the next one is severe from one node's share on, instead of two. It is then striped at 32 MiB, which takes effect at once. A single fixed range is still scattered.
- An unsettled layout change kept all merges of every node from passing its stamp. With a striping every 10 s there always is one. Now only the keys that it may still fill are held.

The two were measured only together. `HotRangeTest.FixedRangeIsStripedIfItFollowsAnother` covers the first.

| Quarter size, one run each | Completed, of 33,750 per node | Result p50, s | p99, s |
|---|---|---|---|
| 0.9.0 without a hot range | 33,750 | 19 | 25 |
| 0.9.0 | 25,451 | 26 | 70 |
| 0.9.0, beside the next row | 25,521 | 32 | 51 |
| **With the change** | 33,715 | 24 | 32 |

Runs of 0.9.0 with the policies `none` and `stripe`, and `stripe` with a quarter of the threshold, completed 24,097, 20,625 and 22,431. They are no evidence: results were spooled while the disks were idle, so
the client probably lacked CPU time. The last one did show even applied bytes, and less than half of the usual merge writes, which led to the second change.

## At full size, no gain is shown

Three times, four runs side by side on 8 cores each of an otherwise idle machine. To fit into 3 minutes, the flood began 10 s after the load, and was short:

```sh
buftree bench flood --memory 128MiB --result-delay-bound 25s --records-per-node 4000000 --rate 1080000 \
    --drain-seconds 10 --warmup-seconds 15 --seconds 55 --hot moving
```

| Build and `--hot` | Completed, of 135,000 per node | Acknowledgement p99, s | Result p99, s |
|---|---|---|---|
| 0.9.0, `moving` | 52,500, 47,955, 77,500 | 13, 10, 9.2 | 49, 60, 51 |
| Changed, `moving` | 62,500, 52,045, 59,318 | 4.6, 17, 10 | 49, 52, 46 |
| Changed, `append` | 102,500, 92,727, 135,000 | 2.9, 0.9, 0.8 | 36, 41, 28 |
| Changed, `none` | 134,545, 132,273, 135,000 | 1.3, 1.3, 0.8 | 23, 36, 25 |

No result had a mismatch. All rows are worse than with the usual drain and durations, also without a hot range, so the load's merges probably overlapped the flood. No timeline was kept. `append` had no control with 0.9.0, so
these runs do not exclude a regression there. The issue stays open until the usual run is repeated.

## What remains

- The first range of a series is still scattered, at 102 MiB.
- One replica reads the whole range, and results that may read it wait for that.
- The overwritten versions of a past range count as stored bytes until they are merged, and levelling moves shards because of them.

## Two leads

- **An idle cluster of 1,000 nodes split about 2 shards per second after a flood.** Not reproduced. After a load, 16 simulated nodes made 3 moves and 36 nodes 10, and none in the following 40 s. Sizes become certain when
  the updates stop, so a few moves per node are expected then, and take 1,000 nodes many minutes. That is a guess; a simulation of 128 nodes was too slow to finish.
- **More than 512 stripes.** By reading only: the coolest striping is then removed although it is warm, one step per second, while new ones are limited only by 1,024 unsettled changes.
  More hot ranges than fit, 64 on 8 nodes, would be striped and unstriped in turn. A moving range reaches that limit sooner with this change, and also [that of a pinned table](bugs/pin-uses-all-layout-changes.md).
