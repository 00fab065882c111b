# Starved nodes

## Problem

On 1,000 nodes, 2 to 5 of the 250 machines have no idle time at any moment, because other tenants take up to 80% of their CPU time. Most such episodes last 10 to 60 s, and
then another machine has one. At 18,000 operations/s per node, 0.8.0 closed 0.3 to 0.6 rounds per second while the median machine was 45% idle. The nodes that trailed were always one whole group: the one whose
relays were on such a machine. [Slow hosts](slow-hosts.md) had removed some feedback, but left that machine all its work.

The note that such nodes "kept a capacity of 100%" proved nothing: `status` shows only the disk's capacity. `SlowCpuDetector` is still the wrong tool. It needs about a minute of updates, and CPU time need not include stolen time.

## The signal

| Option | Verdict |
|---|---|
| A node trails the rounds | On paper: its whole group trails alike |
| Each member avoids the relays that it finds slow | On paper: members disagree, and two relays load each slice |
| Run-queue wait from `schedstat` | Not built: it omits stolen time, and the simulator lacks it |
| **The lag of a 50 ms timer on the event loop, against the median** | Taken |

The first threshold was 10 ms and 4 times the median. On 1,000 loaded nodes the lag was 2 to 4 ms at the median, 5 to 9 ms at the 90th percentile, and 30 to 150 ms on starved machines. Single seconds vary
so much that the set stayed at its limit of 125 nodes, and changed all the time. It is now 15 ms and 6 times the median, **which has not run on real machines**.

## Changes

| Letter | Change |
|---|---|
| r, o, a | A starved node is no relay for rounds, no relay for results, and no aggregator |
| h | Gateways avoid it as a holder |
| t | Its timeouts for silence and for a stall are 30 s and 60 s, since either repeats the queries of all open batches |
| d | A node calls holders directly after 3 failed calls to its relays, not 1. Over a tenth of the real nodes had 1,300 connections instead of 320 |
| f | Full rounds are planned beyond the window while two thirds of the nodes keep up. Smaller ones would only add latencies for the group that trails |
| w | The backlog counts from those two thirds |
| Q, C | A starved node that still trails loses its new queries after 10 s, and half of its capacity per minute |
| s | Readers ask a starved holder last |

## Measurements

The simulations ran with temporary switches, in virtual time, once per seed. Any change of timing moves a figure by up to a tenth. No lookup was wrong. Here about 17,000 inserts/s per node is all that is offered:

```sh
simulate_scale --nodes 64 --group-size 8 --nodes-per-host 2 --consecutive-ids --data-scale 1024 --phases flood --rate 36000 \
    --slow-hosts 2 --slow-host-stride 9 --slow-seconds 15 --slow-host-speed 0.3 --max-steal-milliseconds 300 \
    --warmup-seconds 5 --seconds 60 --result-deadline-seconds 200 --seed N
```

| Changes | Inserts/s per node, by seed | Acknowledgement p99, s | Decoded / applied |
|---|---|---|---|
| None | 9,300, 9,200 | 42, 41 | 1.54, 1.76 |
| r alone | 10,300 | 36 | 1.64 |
| h alone | 10,400, 8,700 | 40, 40 | 1.49, 1.52 |
| r, o, a, h, t, d | 14,700, 12,400 | 12, 21 | 1.28, 1.47 |
| With f | 16,900, 14,000 | 11, 15 | 1.43, 1.47 |
| With f and w | 16,700, 16,800 | 10, 11 | 1.32, 1.35 |
| With f, w, Q and C | 16,900, 15,200 | 9, 11 | 1.32, 1.44 |
| The same with the final threshold and choice of relays | 16,900, 14,900, 13,600 | 10, 11, 11 | 1.29, 1.34, 1.58 |
| With s | 17,000, 15,200, 14,200 | 9, 10, 10 | 1.33, 1.33, 1.53 |

A substitute relay keeps a slice for all members, although some never ask it. Releasing such slices first gave 17,000, 16,200 and 13,600, and longer pauses between rounds (4.5 to 5.8 s against 3.2 to 4.4 s), so it was removed.

Neither r nor h gains by itself, since a round waits for every relay and every holder. The changes o, a, t and d were not measured singly. The acknowledgements include those of the slow hosts' own gateways.

Q and C are for a host that stays slow. These runs have `--nodes 32 --slow-hosts 1 --warmup-seconds 100 --seconds 40`, no `--slow-seconds`, the first threshold, and one seed:

| Changes | Inserts/s per node | Rounds | Completed batches | Result p99, s |
|---|---|---|---|---|
| Without Q, C and s | 17,300 | 42 | 815 | 104 |
| With Q | 15,900 | 605 | 1,533 | 70 |
| With Q and C | 16,400 | 760 | 1,712 | 67 |

Without a slow host, 144 nodes at 24,000 had no starved node. On saturated machines whose speeds differ by 2 (`--nodes 32 --speed 0.3 --speed-spread 2`, 30 s), the first threshold changed the set 9 times,
and the rate was 9,000 against 8,900 without the changes.

**On the same 1,000 real nodes**, with all but s and the first threshold, 18,000 held for 180 s, with 1.1 to 1.3 rounds per second and no node down. 0.8.0 had collapsed there within 20 s. That is one run of each.
All groups then stalled for 20 s, within 2 rounds of each other, while a few holders decoded the same segments 15 to 50 times.

`python -m benchmarks.starved_host --stopped-fraction 0.95` stops two of 16 real nodes for that share of the time, and offers 160,000 operations/s. The runs shared 4 cores with compilers, at load averages of 60 to 190,
so the rates say little. The detector found two nodes in both runs, and no row was wrong.

| Seed | Build | Completed | Acknowledgement p99, s | Hedges |
|---|---|---|---|---|
| 1 | A first version, which moved data after seconds of trailing | 98,000 | 14 | 39 |
| 1 | 0.8.0 | 149,000 | 18 | 433 |
| 2 | Final | 161,000 | 4.9 | 28 |
| 2 | 0.8.0 | 79,000 | 43 | 465 |

## Who takes over

| Choice for a starved member's holders and gateways | Result |
|---|---|
| The opposite member, as for a hedge | On paper: four nodes, mostly of one machine, relay twice as much and can buffer half as many rounds |
| The id modulo the remaining members | Even, but each change of the set moves all peers. With results relayed this way, real nodes had 600 connections instead of 320 |
| Rendezvous hashing | Stable, and ran on the 1,000 nodes for rounds. Uneven with few holders |
| **A second position that depends only on the peer, and the modulo if that one is starved too** | Taken, for both |

A node can now be a substitute first and take over a share afterwards, so `SlowHostTest` allows it twice the least number of peers across that change, and the earlier 1.5 times before and after it.

## What remains

- A starved node must still apply its updates. Beyond the relays' memory, or 16 full rounds, the cluster waits for it until its data has moved. Loading its slices again would make all holders read and decode every segment.
- Rounds still pause for 3 to 4 s when an episode begins, and detection takes 2 to 6 s.
- The gateway and the client on such a machine stay slow.
- A starved node that dies is noticed after 30 s instead of 3.
- Clusters without the routing level are unchanged.
