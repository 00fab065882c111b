# Levelling and placement

## Problem

The busiest node of the standard run stored 17% and read 11% more than the mean, and the slowest node
sets the rate. On 1,000 nodes the first placement gave the fullest node 1.6 times the mean, and the load
made thousands of moves. 998 tables of 300 rows took 25,000 shards.

The guess for 8 nodes was a poor first placement. It was good to about 3%. The coordinator's log showed
the cause instead: 3 s into a load it made three moves of 1.5 to 2 MB, and then swapped 5 and 12 MB of
queries. A tree reported only flushed bytes, so whichever node flushed first looked full. Those moves were large
parts of a small table, and thresholds of a third and a quarter then kept the damage. A seed without such moves
ended within 7%. Tests missed this because they asked only that no node has half of another's bytes.

All real runs below shared 4 cores with compilers, at a load average near 40, and ran once.

## What to compare

A threshold of 5% needs a measurement that is better than 5%. Two nodes with identical data differed
by 4% in disk bytes and by up to 10% in reads, from the phase of their merges.

| Option | Verdict |
|---|---|
| Flushed bytes, with a margin for everything since the node's checkpoint | Rejected on paper: the margin is half of a small table under a flood |
| Count the memory buffer too | Taken. Only unsorted updates need a margin |
| Estimate live bytes from the share that recent merges freed | Not built: wrong after every change of workload |
| Extrapolate a lagging node to the foremost round, and never make it a target | Taken |
| Average over time | Rejected: merges follow updates, and take minutes or days |
| Average over updates of twice the stored bytes, with bounds that narrow as the average fills | Taken. A move restarts the average, and an idle tree with empty buffers needs none |

`levelling_test.cc` swings every node by 10% out of phase: nothing moves in 10 turnovers, and a lasting 8% is found.

Cuts prefer whole shards, and then the shortest split key. A cut inside one merchant separates old records,
which are deleted, from all new ones, so the levels would drift apart again. This was not measured by itself.

A threshold of 3% for queries was tried first. It made four swaps in two minutes of steady flood, three
of them around one node, so it is 5%.

```sh
buftree bench flood --nodes 8 --records-per-node 2000000 --memory 128MiB --rate 500000 \
    --result-delay-bound 20s --seconds 80 --warmup-seconds 40 --drain-seconds 10 --seed N --json
```

Busiest node over the mean:

| Version | Seed | Stored | Written | Read | Moves of data, of queries |
|---|---|---|---|---|---|
| `f21e2da` | 2 | 1.052 | 1.062 | 1.067 | 0, 0 |
| Levelling, with 3% for queries | 2 | 1.037 | 1.024 | 1.077 | 0, 7 |
| With the new placement, tree and exchange | 1 | 1.088 | 1.062 | 1.082 | 20, 27 |
| The same, allowing for a partly applied round and restarting the averages | 1 | 1.065 | 1.011 | 1.055 | 2, 6 |

The third run began to move data half a second after its placement. By reading, a node that had applied
part of the next round looked full, and averages that were shifted by each move took in its noise, which
caused the next move. The simulator's loads had shown no such moves. The last row changes both, and ran at a load average of up to 120.
It still made two moves of about 3% of a node under the flood, so the levels are not yet quite still.
"Stored" is one reading at the end, and includes obsolete versions.

Written bytes include the log. Gateways level those already, and that rule is unchanged. Reads are
not level to 5% in these short runs: a sweep that has time to spare paces itself, and 80 s are four cycles.
The standard run has not been repeated here.

One fault test then failed: inserts were refused for disk space near the end of a repair. The first version
swapped queries in every plan, and started a levelling move, which holds the horizon, as soon as the last
repair had begun. A node now gives up queries at most every 2 s, and no bytes are levelled until a lost node's
shards are stable. The two changes were made together.

## Placement

`placement_test.cc` routes fresh Zipf keys. Fullest node over the mean:

| Nodes | Samples | Stored | Queried | Shards |
|---|---|---|---|---|
| 8 | 12,500 of 100,000 | 1.012 | 1.013 | 112 |
| 8, from 200 batches of 300 | two placements | 1.018 | 1.038 | 201 until the backfills end |
| 256 | 33,000 | 1.13 | 1.16 | 2,632 |

A sixteenth of the keys is cut four times finer and assigned last, which evens the totals; an eighth gave
12 more shards on 8 nodes and no clear gain. The rest is sampling error, which levelling removes later.

A placement was cut off at 192 KiB of commands. The smallest pieces came last, and stayed on the table's
first two nodes. That fits the burst on 1,000 nodes in which one node applied nearly everything, but was not
confirmed there. Placements now span entries. That brought a new fault, which the test of overload showed as
a fullest node of 3.95: after a takeover in the middle, the table counted as striped and was not placed again.
With that fixed it was 1.07.

A sorted burst fills one shard at a time, because rounds take segments in order.

| Option | Verdict |
|---|---|
| Plan the segments in an interleaved order | Rejected on paper: backfills and the horizon rely on a planned prefix of stamps |
| Stripe the whole table | Built and removed. The table takes all traffic, so it never cools, and every export and long range pays for good. Three tests of hot ranges failed on it |
| Shards of 8 MiB that rotate over the nodes | Taken: 1.01 over the open rounds, with 245 shards for 2 GB |

`simulate_scale --nodes 64 --phases load --seconds 6`, before and after levelling and placement together.
The second run also has the hedging on silence:

| | Moves | Fullest node's applied bytes | Shards in two groups | Relayed over applied | Inserts/s per node |
|---|---|---|---|---|---|
| Before | 216 | 1.52 | 18% | 1.11 | 36,727 |
| After | 0 | 1.09 | 0 | 1.01 | 35,941 |

The rate did not rise. Six seconds are 14 rounds, and the fullest node may trail by 16 before it paces anything.

## Slow CPUs

| Signal | Verdict |
|---|---|
| Lag alone, with a share that shrinks until the lag ends | Rejected on paper: under overload some node always lags, and the shares would wander |
| Bytes per CPU second, if the node trails the *foremost node* | Never fired. The others wait for the slow node's work as a relay, so all trail alike |
| The same, if it trails the *planned round* and its disk is under 70% busy | Taken |

`simulate_scale --nodes 16 --speed-spread 2 --phases load,load,load,load --seconds 8`, inserts/s per node:

| | First load | Second | Third | Fourth |
|---|---|---|---|---|
| Equal shares | 31,589 | 31,874 | 29,165 | 29,292 |
| Shares by speed | 33,404 | 33,166 | 34,808 | 35,714 |

The slowest machine has 0.6 of the median speed, and its nodes end at 0.4 to 0.5, because their work as
holders and relays does not shrink. Weighing those too was not built. This has not run on real unequal machines.

## Striping on a few batches

A standard run on a kept table striped four ranges with shares of 1/6, 2/3 and 1, unstriped them for
7 minutes, and collapsed. Such a table also has the records of every hot mode, and its load sends them as
batches for a single merchant, one per client. The shares fit that: whole batches out of six. Two such batches reached
the threshold of 16 MiB, which is a second of a node's work. This explanation is from reading the load's plan.

A range must now have given its node 102 MiB, against 58 MB in four such batches. A real hot range is spread
about 5 s later (calculated). The first estimate scaled all retained samples back to the onset of the overload,
and so multiplied a recent burst; only the oldest quarter is extrapolated now. The tests had missed it because
all their hot ranges last. The table below is from before this change.

## Hot ranges with other data

`python -m benchmarks.hot_range_submit --nodes 8 --memory 128MiB --disk-bandwidth 8MiB --disk-iops 200
--round-bytes-per-node 1MiB`: string keys, 400-byte values, 30% hot, 90 s from a cold start. Records/s:

| Hot range | `f21e2da` | With levelling |
|---|---|---|
| none | | 37,778 |
| fixed, 2% of the table | | 36,222 |
| fixed, 8% of the table | 33,778, and 26,667 for 30 s | 37,556 |
| appending | | 38,889 |

A report of 0.66 to 0.70 for a fixed range and 0.86 to 0.90 for appends was thus not reproduced, except for
those 30 s. A suspect that remains: a retiring replica takes all updates until its last sweep ends, which needs
queries and a larger table to show. [An earlier entry](hot-range-followups.md#one-hot-key) covers one hot key.

## Striping filled the disks

`test_deletes_commit_during_a_repair_that_does_not_fit` once ended with 0 bytes free on all four disks of 128 MiB,
before it had lost any node. Its ascending inserts are one hot range. Since a range must have had 102 MiB of
traffic, it was striped only when the disks were already more than half full, and the copy did not fit. No layout
change had ever looked at the free space; earlier ones were merely small. A change now copies at most a quarter
of what inserts may still add. A larger range is scattered, which is a backfill and so leaves the reserve.

## An idle cluster that never stopped moving

In one simulator seed, an idle cluster made 1,276 moves and never had a moment without a backfill. The counters suggest
the cause. Sources had merged past the horizon and kept the old versions as generations, which
`stored_bytes` omits, but a copy has them all. So each target seemed too large until its own merge, and passed shards on
before that. A target of levelling is now no source for 20 s. The seed then makes 275 moves in all, and ends.

## Differences that the traffic confirms

On 256 real nodes, the placement left two nodes at 1.25 times the mean. Under the load, levelling moved 3 to 11 MB from them every 30 s, of an
excess of 20 to 65 MB. Each node's bounds allowed 12.5% for merge noise, so a difference of 30% counted as 5%, and each move restarted the average.

| Option | Verdict |
|---|---|
| Report update bytes per shard, and move whole shards by them | Not built. A second measure needs a second planner, and the two can undo each other's moves |
| Lower the allowance for noise | A steady flood swings nodes by 10%, so they would never stop moving |
| **Narrow the bounds to what a node's share of the applied bytes confirms** | Chosen. That counter has no merge noise, nodes report it already, and such a move improves both measures |

In `levelling_test.cc`, an excess of 15% in both is moved within 32 rounds, and one in the stored bytes alone is not.
[Many machines](many-machines.md) has the runs.

## A node with a hot range is no source

In a load in key order, levelling took the other shards from the two nodes with the last one, and then the striping took that too. Their
neighbours were left at 1.30 times the mean (36 simulated nodes, one seed of four). The first guess was the narrowing above, but the run was the same without it.
A node that now gets 4 times its share of the traffic is left to the traffic balancer.
That left 1.21. The two nodes held 10 times the mean, because the placement neither striped nor cut a large merchant at an edge of a load in key order.
Striping the edge that the load has left changed nothing, since it was the other one. A large prefix at that edge is now cut into shards.
No shard then moved, but four seeds still gave 1.23, 1.15, 1.10 and 1.08, from the chunks of merchants that are denser than any in the samples. With chunks for
16 times the sampled density, not 4, they give 1.18, 1.06, 1.11 and 1.08. More short ranges over such a table then visit every stripe; that cost is not measured.
