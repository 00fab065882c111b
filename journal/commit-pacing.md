# Pacing commits, and dividing queries

## Problem

A tree whose sweep was late slowed its own updates. Rounds are applied in order, so that also delayed the queries behind those updates,
small batches included. The coordinator saw only the backlog, and went on acknowledging the full rate until that was full.
After a lost host, the survivors' queries were levelled only after the repair delay, by bytes, and with a tolerance of about a third.

## Options

| Option | Verdict |
|---|---|
| Let queries overtake throttled updates | Wrong results: a query needs every update below its stamp |
| Pace all commits by the lowest reported rate | Every dip of any node would stop the cluster, and 1,000 nodes always have one |
| One token bucket per node in the coordinator, with a tenth of the deadline | Kept. A node limits the cluster only by its mean rate |
| A bucket whose size follows its node's rate | A first version. One low report emptied the bucket, and so stopped the cluster at once. It now holds at least the recent commits |
| One set of buckets for all batches | A burst's overdraft would stop the other clients. Large batches have their own |
| A backlog limit in rounds, raised fourfold during repetitions | Removed: on a slow cluster it held a minute of work. The limit is now what the nodes apply in a tenth of the deadline |

A node converts its limit from its own updates to the cluster's bytes, by the ratio of the two in the last 10 s. So skew needs no model in the coordinator.

## The exponents

`tree_model --nodes 1 --records 8000000 --bound 50 --rate 150000 --overload --warmup 2`, in virtual time. The limit is the latest cycle's rate
over a power of the cycle's load. Each cell has the thousands of operations/s completed and the result delay p99 in seconds, for seeds 1, 2 and 3.

| Exponent below a load of 1, and above | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| 1.5, 1.5 | 179, 66 | 164, 64 | 171, 67 |
| 1, 1.5 | 179, 66 | 164, 64 | 171, 67 |
| 0.5, 1.5 | 175, 63 | 164, 64 | 169, 67 |
| 1, 2 | 171, 62 | 173, 62 | 169, 67 |
| 1, 3 | 176, 58 | | 168, 68 |
| 1, 2, and late queries cubed | 164, 57 | | 166, 68 |
| With the sustained rate counted from the flood's start: 1, 2 | 171, 66 | | |
| **The same, and late queries squared too** | 164, 61 | 169, 60 | 168, 67 |
| The same, and late queries cubed | 173, 57 | 169, 58 | 167, 68 |

The exponents matter little. The overload is admitted whole for 75 s, with the writes at their cap and results on time, and then one pass
waits for its merge. No rule on the sweep's cycle sees that coming. The token bucket adds to that: a limit 15% below the offer takes 30 s to empty it. Steeper rules were not kept, because they also cut the rate after a lost host,
where late queries are no sign of too many updates.

## Deferred merges

After unrelated changes, `OverloadLowersOnlyTheAdmittedRate` had a delay of 67.6 s. A trace of the scheduler showed the cause. A sweep that is behind
defers merges, so its measured cycle stays short: on seed 5 it fell from 37 to 29 s, and the limit rose to a third above the admitted rate, while the merge debt grew
from 0.5 to 0.99. The next cycle ran those merges and took 60 s. The debt's own limit begins only at 1.

The command is the same, in virtual time. Each cell has the mean and the maximum of the result delay p99 in seconds, or the mean of the thousands of operations/s completed, over seeds 1 to 6.

| Change, each by itself | Delay | Completed |
|---|---|---|
| None | 62, 67 | 168 |
| A quarter of the token bucket | 60, 64 | 170 |
| The running pass counts in the queries' delay | 61, 67 | 168 |
| Queries count as late from 87% of the deadline | 56, 63 | 165 |
| The load times 1.15 | 56, 62 | 165 |
| The load times the 0.4th power of the rate over the sustained rate | 54, 59 | 164 |
| The load is at least 1.6 times the debt | 54, 62 | 168 |
| The debt above 0.5 adds to the load | 54, 58 | 172 |
| **1.5 times that adds to the load** | 52, 56 | 170 |

On seeds 7 to 10, the kept rule has 59, 51, 57 and 56 s instead of 59, 62, 56 and 65 s. So the target of one bound, 50 s, is still missed on most seeds.
Constant rates of 170,000 and 180,000 operations/s have the same rates and delays as before on seeds 1 to 3, since the sustained rate is a floor and ignores the debt.
Neither version holds 190,000, of which the new one admits up to 3% less. The rule was not measured on real processes, or after a lost host.

## Near the peak

Timelines of [quick runs on 4 nodes](bugs/quick-run-search.md), which hold 164,700 operations/s each, show two costs. [A later entry](overload.md) addresses both, and replaces the sustained rate.

- A flood near the peak has a steady merge debt of 0.65 to 0.8, which adds 0.2 to 0.45 to the load although no merge is being deferred. A node that has not yet sustained
  the rate then reports less. At 160,800, commits waited in 21 of 90 s, for up to 0.5 s. After an overload, with parity, 139,000 to 181,000 were admitted in periods of 20 s, at cycles of 15 to 21 s.
- While many commits wait, their segments exceed the holders' caches. Reading them back took 4 to 6 of 32 MiB/s, which lengthens the cycle and lowers the limit further.

Counting twice the debt above 0.625 instead was tried with the model's command above. Over seeds 1 to 6, the delay rose from a mean of 52 s and a maximum of 56 s to 56 and 62 s,
with 170,000 completed instead of 171,000. It was not kept. Untried: counting only the debt's growth.

## First comparison on real processes

`python -m benchmarks.failures`, 6 bounds, one run each. Fourteen runs shared 32 cores, **which was too many**: the load average was 270 at one sample, so the figures
serve only to compare the two sides. "Before" is 0.5.0 with two unrelated fixes. "After" has both exponents at 1.5, and all changes to the division of queries;
they were not measured apart. Neither side hands over or repeats results selectively. No run had a mismatch.

| Scenario, operations/s | Completed | Longest result delay after the acknowledgement, s | Small batches p99, s |
|---|---|---|---|
| `none`, 262,000 | 102%, 99% | 68, 61 | 25.9, 2.0 |
| `none`, 300,000 | 67%, 84% | 84, 71 | 27.4, 4.9 |
| `overload` of 262,000 | 100%, 93% | 74, 62 | 19.2, 3.8 |
| `host_lost`, 230,000 | 76%, 83% | 113, 114 | 35.1, 5.1 |
| `slow_disk`, 230,000 | 90%, 93% | 96, 99 | 31.2, 4.4 |
| `hot_key`, 230,000 | 99%, 94% | 88, 108 | 21.1, 5.3 |

Each cell is before, after.

## One hot key

Ranges that begin just below a hot key all become active at its newest version. Those without memory were put back, and further passes read all its versions again.

| Option | Verdict |
|---|---|
| End the pass at the hot key | A pass that merges must cover its leaf-parent, and the lookups would be spilled again |
| A second cursor over the excess ranges | Works only for ranges with one lower key |
| Compress the excess ranges with the hot key as their lower key, and reopen the queries' cursor there with them | Kept: `QueryCursor`. In `RangesWithoutMemoryReadAHotKeyOnce`, a tree of 3.2 MB is read for 3.4 MB instead of 9.6 MB |

The balancers still work against each other on the hot node: traffic moves take its shards, and the levelling of bytes gives it others.
A run of 5 bounds had 31 moves of data, with those of the load.

## The scenarios

`python -m benchmarks.failures`, with a bound of 40 s and **one run each, on 4 cores of a machine whose load average was 80 to 140**. Some runs overlapped. The rate is
28,776 operations/s per node, which is 88% of an assumed peak; this build's own peak was not searched. All runs include the handover and the selective
repetition of results. The rows of a lost host, a slow disk and the hot key precede the last change to the buckets and to the levelling. No run had a mismatch.

| Scenario | Bounds | Completed | Longest gap in acknowledgements, s | Longest result delay after the acknowledgement, s | Small batches p99, s | Target |
|---|---|---|---|---|---|---|
| `rolling_restart` | 10 | 100% | 0.6 | 57 | 3.1 | Met. The restart took 301 s |
| `host_lost` | 5 | 94% | 0.5 | 63 | 2.0 | Missed after the repair: 49 to 56 s instead of 40 |
| `slow_disk` | 5 | 87% | 0.4 | 81 | 0.9 | Missed by 1 s, and after the repair: 57 to 65 s |
| `large_host_lost` | 6 | 55% | 0.9 | 133 | 4.4 | Missed. A quarter of the nodes is lost, and 25% was admitted in the worst bound |
| `slow_cpu` | 5 | 97% | 0.4 | 45 | 1.4 | None is set |
| `abandoned_result --nodes 2` | 15 | 100% | 0.6 | 43 | 0.7 | Missed by 3 s; disk use grew from 0.8 to 1.4 GB |
| `paused_readers --nodes 2` | 15 | 98% | 0.6 | 50 | 0.8 | Missed by 10 s; the same disk use |
| `abandoned_export --nodes 2` | 10 | 99% | 0.6 | 46 | 0.6 | Missed by 6 s; disk use grew from 0.7 to 1.4 GB |
| `overload` | 3 | 118% of the assumed peak | 0.8 | 69 | 3.7 | The rate is met. The delay is missed, also a bound later: 46 s |
| `hot_key` | 5 | 99% | 0.3 | 52 | 1.1 | Met. 0.5.0 had 96% and 71 s in 3 bounds |

There is no control run without a fault, so the misses by a few seconds may be the machine's. Three runs of each fault beside 0.5.0 were started on an idle machine,
but were ended by a timeout before they reported.

After a loss, a lower rate shortens the cycle only a little, since a cycle reads mostly leaves and versions that late results retain. So the pacer cannot bring the
delay back under the bound without giving up much of the rate, and after the loss of a large host it cuts the rate far more than it helps.
Untried: a floor at the survivors' share of the sustained rate while a repair runs.

## Not built

One ledger of disk space per node. `DiskAdmission`, `RepairPacer` and the cluster's insert limit still account for it separately.
