# Losing a host under the flood

## Problem

The target: acknowledgements resume within 2 s, the cluster keeps 70% of its rate during the repair,
and the repair is spread over the survivors. A batch counts once its results are delivered.

## Runs

All have 8 nodes on 4 hosts, `hdd`, `steady`, a fixed offered rate and the default `--repair-delay`
of 30 s. The lost host had two nodes, a gateway and the active coordinator. Each ran once, and each
that finished had 0 mismatches.

| Run | Setting | Longest gap in acknowledgements | Acknowledged | Completed during the repair | Longest result delay | Repair finished after |
|---|---|---|---|---|---|---|
| 1 | `3ad031a`, one overloaded machine, 4M records per node, 800,000/s, 2 gateways; stopped for disk space | latency of 3 s | 100% | not measured | over 217 s, rising | under 150 s |
| 2 | `96d22e6`, 4 virtual machines, 12M records per node, 840,000/s | 1.98 s | 89% | 31% in 420 s | 386 s, from 68 | not within 660 s |
| 3 | `b3b0f16`, the same at 600,000/s | 1.99 s | 100% | 68% of the offered rate in 480 s | 237 s, from 70 | not within 740 s |
| 4 | `b3b0f16`, one idle machine, 6M records per node, 840,000/s | 0.52 s | 100% | 49% | 155 s, from 38 | 184 s |
| 5 | as 4, with backfill reads at foreground priority | 0.55 s | 100% | 34% | 175 s, from 38 | 161 s |

In runs 2 to 5 all six survivors received moves. Run 1 led to two fixes, both in
[fault-bugs.md](fault-bugs.md): repeated queries counted as backlog, and saturated streams were
spooled. Run 5's variant bought 12% of repair time with 13% of result delay, and was not kept.

## What limits it

The 70% is missed. No result completes for 2 to 3 minutes after the loss, because every open batch
needs one more sweep for the lost nodes' ranges, and that sweep is slow. Every survivor is at its read
cap, up to 200 requests/s and 33 MB/s:

- Each sweeps a third more of the key space and takes a third more updates.
- Late results hold the horizon back, so old versions pile up and the next sweep is longer still. In
  run 2 a node stored 3.9 GB, of which about 1.6 GB was live. Admission watches only the backlog of
  rounds, so nothing slows the flood to break this loop.
- The repair gets a fifth of the read requests. Its scans divide about 4.6 MB among some 100 slices,
  so each request is small.
- In run 3, seven backfills made no visible progress from 240 s on, even after the flood ended, while
  sweeps still ran. The cause is not established. A suspect: a source has two scan readers, and takes
  one from a scan that is idle for 250 ms. The target may yield for 200 ms per chunk, so contending
  scans could reopen all their slices for every chunk.
- The log is kept until the repair ends: 23 GB over six nodes in run 2.

## Second series

The stalled backfills were fixed by `3d68268`. On four machines, with 12M records per node and 760,000
operations/s, the repair then finished in about 720 s, but no result completed for about 320 s. The
later runs had 8 nodes on one machine with 8 cores, 6M records per node and a bound of 40 s.

| Change | Finding |
|---|---|
| The tree slows updates when its sweep is late | By itself it cut the rate to 18%: repeated queries were routed slowly, and their age slowed everything else |
| Route repeated queries four times as fast, admit batches meanwhile, and let the repair yield | Together, 550,000 to 600,000 operations/s. They were not measured apart |
| Relax the result deadline while a node is down | No gain; reverted |
| Abandon the lost replicas, so that the log can be truncated | Built and removed: it drops rounds that a replica still needs, against the third invariant |

Six runs at 760,000 to 1,000,000 operations/s offered all reached about the same rate, which is 75% of
the lowest offer and 55% to 60% of the peak. Each finished with 0 mismatches. The first result after the
loss takes 60 to 90 s. About 230 s after the loss, with half of the repair done, the retained log had
filled the 24 GB that the nodes shared, and the rate fell to nearly nothing.

Six of eight disks remain, so 75% is the limit even with no repair, and 70% leaves 5% for the repair and
for the repeated sweep. Untried: letting the sweep feed the backfill, since it reads the same blocks.

## A repair that never finished

In those runs a yielding copy took a tenth of the bytes that the rounds brought. Two tests of the history
checker then timed out after 300 s on a busy machine: a copy of 50 MB took 200 s, while the shards that
waited for theirs grew from 10 to 100 MB. The lost node's ranges grow as fast as a survivor's, so with
few survivors a tenth never catches up. The share is now a half. The flood with a host loss ran twice more with
it, at 760,000 and 920,000 operations/s. The rates were about the same, and the log again filled the disk
before the repair had finished, so the share is not what limits the repair there.

## Third series: what really limited it

These runs are scaled to half of `hdd`, so that they need few cores. All processes shared one machine
with 32 cores, on which other jobs kept the load average between 40 and 300. Each ran once, with no
mismatch. 480,000 operations/s is about the peak: the result delay before the loss was 30 to 46 s.

```sh
buftree bench flood --profile none --node-argument=--disk-bandwidth=16MiB \
    --node-argument=--disk-iops=100 --records-per-node 3000000 --result-delay-bound 40s \
    --drain-seconds 10 --warmup-seconds 70 --seconds 240 --batch-size 50000 --rate 480000 --lose-host
```

Temporary counters divided each node's reads among the sweep, merges, scans and the log, and timed
the waits of the rounds. They showed five limits, one behind the other.

1. **The rounds waited for reads of the log.** The repeated queries had to come from disk. Meanwhile the
   backlog outgrew the segment cache, and LRU then evicted every segment just before its round. A
   holder reads one segment at a time, and each read queued behind two 1 MiB reads of the sweep: 5
   reads per second. The rate fell to 4% and stayed below 30% for a minute, while no tree held anything
   back. The repair took a share of what the rounds brought, so it stalled too.
2. **Scans had background priority** whenever the sweep was late, which is always after a loss.
3. **Copies counted as updates** against the limit for late sweeps, and competed with nine fetches for
   it. Scans fell to 0.3 MB/s per node.
4. **A lagging node had each segment read again.** After the repair, under the same overload, one node
   trailed by the full 16 rounds, and the log took 40% of the read bandwidth.
5. **The limit on updates counted old versions** as entries. They grow with the result delay, so the
   limit rose with it, and the delay never stopped growing.

| Changes, cumulative | Repair ends after | Acknowledged until then | Afterwards |
|---|---|---|---|
| None (`a063c01`) | not within 240 s; 25 of 41 shards left | 63%; 15% in the worst 10 s | |
| Log priority for the rounds' reads; a cache that keeps the oldest pending segments; no yielding; one scan per source; queries levelled to 1/8 | not within 200 s; 23 of 43 left | 92% | |
| Foreground scans; copies bypass the limit; spread copies; half the backlog during a repair | 156 s | 94% | log reads of 7 MB/s per node; 330,000/s with a delay of 190 s, rising |
| Instead, 4 rounds from the slowest node while overloaded; repeated queries keep their age | 131 s | 100% | log reads of 1.3 MB/s; 330,000/s with 200 s, rising |
| The limit counts live entries; `beae175` in the tree | 144 s | 100% | about 400,000/s, and the delay falls from 131 s to 71 s |
| `a89de9c`, with the sharing of file systems | 127 s | 100% | 220,000 to 480,000/s, with a delay of 86 to 133 s |

The changes within a row were not measured apart. The times include the repair delay of 30 s.

Only 40% to 56% of the rate *completes* during the repair, because the result delay grows by over a
minute within those 140 s. Open batches need one more sweep, and that sweep is a third longer and shares
the disk with the repair. Slowing the repair would raise the figure only by lengthening the interval.

**Placement.** Each node's copies lay mostly on one other node, because the tie-breaker that should have
spread them compared floating-point sums, which never tie. In a model of the algorithm, the busiest
survivor answered 2.02 times its earlier share; with a penalty of at most one piece, 1.53, at the same
balance before the loss. The real runs had 1.75 to 1.9 before and 1.6 to 1.8 after.

Not built: feeding the backfill from the sweep. A target writes the copy at a fraction of the speed at
which a sweep reads it, so the sweep would wait. Copying compressed blocks would save CPU time, which
was not the limit.

## Why the log stays, and how it is bounded

A range whose replica is down has one tree. For the updates since then, the log is the second copy: if
the survivor's disk is lost and the other node returns, its tree and the log are complete. So nothing
may be truncated before the range has a new replica, and every segment has keys of nearly every range.

| Option | Verdict |
|---|---|
| Start all backfills at once, and keep only the rounds before them | The new replicas are then the second copy of later rounds. But the horizon stands still for the whole repair, so the trees grow as the log would have. The retained rounds would also need a gap |
| Rewrite segments to the keys of unrepaired ranges | Reads and writes the log again, on disks that are the limit |
| Refuse inserts when the disk is full | The state before. The repair then has no space either, and the log is never freed |
| Reserve the repair's space, and stop inserts there | Bounded, but an outage until the repair ends |
| Reserve it, and admit the rest in proportion to the repair's progress | Kept: `RepairPacer` |

Half of the free space is admitted at once, so ample disks never notice. A first version let the reserve
shrink to nothing with the remaining copies; the noise of flushes then caused a refusal near the end.
Without the pacer, `InsertsAreSlowedSoThatTheRepairHasSpace` has a batch refused.

On a file system of 11 GiB that all nodes shared, at a load average near 300, the pacer held the flood
to 36% and the repair ended after 93 s with 8.0 GB in use. That errs on the safe side: the insert limit
counts uncompressed bytes. No batch completed for 220 s in that run, and the cause was not found.

## Fourth series: one node of eight

Eight hosts, a quarter of `hdd`, and 4 cores of a machine whose load average was about 100. The rate is fixed near
the peak: the longest result delay before the loss was 40 to 55 s. Each row is one run, and none had a mismatch.

```sh
buftree bench flood --profile none --hosts 8 --memory 128MiB --node-argument=--disk-bandwidth=8MiB \
    --node-argument=--disk-iops=100 --coordinator-argument=--repair-delay=6s --records-per-node 1500000 \
    --result-delay-bound 40s --drain-seconds 10 --warmup-seconds 70 --seconds 150 --batch-size 25000 \
    --rate 200000 --lose-host
```

| Code | Queries repeated | Delay before, s | Repair ends, s | First result, s | Longest delay, s | Completed in 150 s | Longest gap in acknowledgements, s |
|---|---|---|---|---|---|---|---|
| `8097e3e` | the lost node's | 44 | 36 | 47 | 87 | 104% | 0.7 |
| [Repairs first](repair-priority.md) | the lost node's | 55 | 30 | 83 | 128 | 82% | 0.4 |
| `8097e3e` | all | 47 | 51 | 93 | 135 | 87% | 5.1 |
| Repairs first | all | 40 | 47 | 92 | 136 | 88% | 4.4 |
| The same, but at background priority for one deadline while the sweep is late | all | 41 | 46 | 78 | 113 | 100% | 0.6 |

All queries were repeated in three runs, as the count of waiting queries shows; the lost host then has one of the two
gateways. The gaps above 2 s came over a minute after the loss, from the backlog limit. The later code also has other
changes, and the runs are too few and too noisy to rank the rows.

**Both targets are missed.** Every run acknowledged the whole rate during the repair and completed none of it,
because the repair ended before the first result. The longest delay was 2.2 to 3.4 bounds. These delays include the
batches that were open at the loss, which the benchmark's own percentiles omit.

The repair is not the cause: it reads about 50 MB per node, 6 s of the disk, in requests of 200 to 400 KB. So the last
row's variant was not kept. The cause is that a repeated query gets a new round. Its batch then waits until every
node has answered all earlier rounds, which takes a whole cycle of the sweep, although the lost keys are a seventh of one.
The longest delay is thus the delay before the loss plus one longer cycle, and cannot be much below 2 bounds.

Not built: count the repeated queries' rounds apart from the others, in the tree, the reports and the subscriptions, and
sweep the inherited ranges first. Results would then resume after about a seventh of a cycle. That does not help
when the stream's gateway is lost too.
