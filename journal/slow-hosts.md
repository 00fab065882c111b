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

Holders decoded 2.9 times the bytes that relays received. A node applied 2.3 MB per round, less than half of a full one. No node waited for its tree.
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

