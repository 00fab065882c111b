# Slow hosts in a routed cluster

## Problem

[The flood on 1,000 nodes](many-machines.md#1000-nodes-three-failed-floods) completed a third to a half of the offered rate. Its recorded status documents show why.
These are 82 s of the third flood, in which 22 rounds closed. Two adjacent machines were slow, and their 8 nodes were in one group of 25.

| Per node | Median | Others in that group | The 8 slow nodes |
|---|---|---|---|
| Share of the time in a round | 0.29 | 0.62 to 0.98 | 0.59 to 0.90 |
| Hedges per second | 0.34 | 1.4 to 2.5 | 1.2 to 5.7 |
| Relayed, MB/s | 0.35 | 0.37 to 0.49 | 0.40 to 0.62 |
| Connections | 348 | 550 to 900 | 650 to 1,640 |

Holders decoded 2.9 times the bytes that relays received. A node applied 2.3 MB per round, about half of a full one. No node waited for its tree.
So rounds were bound by latency, at 3.5 s in that group, and the code had these loops:

1. **The backlog's limit and the rounds shrank each other.** The backlog is spread over 4 open rounds, so with a latency T per round the rate is the limit over 4T.
   The limit was 9 s of the rate. Above T = 2.25 s it decays to its floor, and it did: from 14 GiB to 2.
2. **A relay's substitute was the next id**, which `deploy` puts on the same machine three times in four. The slow nodes relayed more than the others.
   The simulator spread consecutive ids over hosts, and so never showed it.
3. **A substitute loaded each member's slice separately**: up to 25 times 40 calls to holders in place of 40.
4. **The third choice was the holder.** A slow node finds both relays silent, and opens a connection to any node, which decodes a whole segment again for a thousandth of it.
5. **Hedge timeouts of 250 and 400 ms** applied to rounds of seconds.

Besides, a relay fetched a round only when a member asked, so a lagging group paid both supersteps' latencies in series.

## Changes

| Letter | Change |
|---|---|
| b | The backlog may take at least 100 control intervals instead of 25: 20 s on 1,000 nodes |
| h | The substitute is the opposite member of the group, or the next one on another host. Also for results |
| g | From the second member on, a substitute loads for the whole group |
| d | Holders are asked only after a call has failed |
| s | With the routing level, the hedge timeout is at least the slowest fetch of each of the last two rounds, up to 3 s |
| p | A relay prefetches the next round, if it is planned and half of the pool is free |

## Measurements

**b** needs the control interval of 1,000 nodes, and was measured only in `RoundsWithAFixedLatencyStayFullInALargeCluster`, where a round closes every 3.5 s.
Before, three successive rounds ended with 2% of their capacity. Now they are full. The cost is that under overload a small batch can wait behind 20 s of work.

The others, in virtual time, one run each, with temporary switches. The steal intervals depend only on the seed. Any other change of timing moves the figures, so differences of a tenth mean little.

```sh
simulate_scale --nodes 144 --consecutive-ids --cores-per-host 2 --slow-hosts 2 --slow-host-speed 0.4 --max-steal-milliseconds 2000 \
    --phases flood --rate 12000 --warmup-seconds 6 --seconds 20 --data-scale 512 --result-deadline-seconds 200
```

| Changes | Rounds | Acknowledgement p99, s | Result p99, s | Decoded / applied | Most peers (floor 22) |
|---|---|---|---|---|---|
| None | 35 | 0.86 | 13.5 | 1.34 | 59 |
| h | 42 | 0.60 | 13.8 | 1.27 | 36 |
| g | 34 | 0.85 | 17.5 | 1.32 | 47 |
| d | 27 | 0.62 | 14.0 | 1.35 | 34 |
| s | 36 | 0.84 | 10.7 | 1.24 | 54 |
| p | 33 | 0.86 | 13.6 | 1.42 | 56 |
| All but h | 35 | 1.13 | 15.5 | 1.27 | 33 |
| All but p | 39 | 0.87 | 9.0 | 1.34 | 33 |
| All | 46 | 0.69 | 10.5 | 1.28 | 34 |
| Seed 2: none, all | 65, 65 | 0.60, 0.60 | 9.3, 9.2 | 1.33, 1.30 | 62, 33 |
| Seed 3: none, all | 53, 52 | 1.03, 0.74 | 8.1, 8.5 | 1.23, 1.24 | 42, 33 |
| `--rate 24000 --seconds 40`: none, all | 24, 25 | 9.3, 5.1 | 34, 33 | 1.68, 1.55 | 91, 34 |
| The same with seed 2 | 24, 27 | 14.8, 8.1 | 31, 30 | 1.65, 1.62 | 95, 44 |

No lookup was wrong. The last run with all changes declared one slow node down. The overloaded runs applied 8,400 to 8,800 inserts/s per node with or without the changes, since the slow hosts were saturated.

**The simulator shows the added peers, but not the collapse, and no gain in rate.** It charges nothing for a connection, loses no packet, and has 12 groups instead of 40. The prefetch gained nothing by itself.

## Tried, and left

- With 64 nodes in groups of 16, and steal intervals that still differed between runs, the two runs that had h without g applied 6,300 and 7,100 inserts/s per node, and the others 8,000 to 9,600. That suggested loop 3, and g was added.
- Not planning a round that is less than half full while two are open had no clear effect there. By calculation it only moves loop 1's threshold to 4.5 s. A floor of 5 rounds for the backlog
  cut the acknowledgement p99 from 6.3 to 2.3 s, but is unbounded in time on slow disks. Both were removed in favour of b.
- **A slow host keeps its share of the relay work.** Members that each avoid it would disagree, since the slow ones find every relay slow, and both relays would then load the slice. The choice belongs in the control state.
  The slow nodes took twice the median CPU time per applied byte, which `SlowCpuDetector` already measures, but ignores while the disks are saturated. [Starved nodes](starved-nodes.md) has what was built later.
- A holder releases a segment once its groups have it, so a hedge after that decodes it again.
