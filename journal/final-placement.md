# Placing a table when it stops being small

## Problem

On 1,000 processes, a table was placed once from the first few batches, provisionally and so without stripes, and never again.
The balancer then had to stripe the large merchants under load. Reading the code and simulating it gave four ways to the same end:

| Start | Cause |
|---|---|
| One client is early | The placer ignored the batches that arrived while a placement entered the log. They committed together, and the table was no longer small |
| Small batches | A placement from 64 samples per node, or 4,096, was the last. That is coarse, and one from less than 4 MiB stripes nothing |
| Any second batch | The gateway thinned it to 256 samples, which is 18 per node by the time that the table stops being small |
| Key order | The last shard takes all new keys until it is striped. Up to a third of it was trimmed off as "neighbours". Levelling then took the frozen keys, which are dropped later, for a lasting excess, and moved those nodes' stripes to others |

For key order, the first guess was that chunks sized from one merchant are too coarse for the others. But the imbalance was the same over
2 and 12 s of flood (1.48 and 1.43, 1.57 and 1.60, 1.56 and 1.56 on 36 simulated nodes), so it is no sampling noise. The log showed the moves.

The fullest of 64 nodes over the mean during a later flood, with three seeds each:

| Start | Simulated | Real processes, 0.3.2 |
|---|---|---|
| Together | 1.07, 1.10, 1.09 | 1.06, 1.07, 1.08 |
| One client is early | 1.21, 1.28, 1.32; 16.3 in one run on 1,000 nodes | |
| Small batches | 1.37, 1.22, 1.57 | 1.12, 1.11, 1.07 |
| Key order | 1.57, 1.85, 1.10 | 1.28, 1.24, 2.25 |

The commands are `simulate_scale --nodes 64 --nodes-per-gateway 8 --cores-per-host 2 --phases flood --rate 20000 --warmup-seconds 1 --seconds 3
--sorted-records-per-node 100000 --table-start START`, with seeds 101 to 103, and `python -m benchmarks.node_balance`, with seeds 201 to 203.

## Options

| Option | Verdict |
|---|---|
| A flag in the table's record marks a provisional placement | Not needed: the table's size says it, so no transition changes and the log's format stays |
| A placement with enough samples is final at any size | One early client gives 64 samples per node, but not the density of all clients, nor the keys of a load in key order |
| Provisional placements stripe too | The final one cuts elsewhere, and each remainder of an old striping keeps all its stripes in the directory |
| **The batch that takes a table to 1 MiB per node waits for the final placement, and only that stripes** | Chosen. It copies at most 1 MiB per node and replica, and nothing if the table is level already |
| For key order, stripe the keys beyond the last sample from the start | Every small table with ascending ids would be hashed |
| For key order, cut each batch into new shards that rotate over the nodes | Needs the table's exact last key in the control state. Shards of 8 MiB are 600 per node at 4.8 GB; with 8 per node, 5% of the nodes would work at once (calculated) |
| **For key order, stripe the whole last shard, and do not level its frozen keys** | Chosen |

## Results

The same simulations, as first built, in the flood's first second. The machine was shared, which does not affect these counts.

| Start | Fullest over the mean |
|---|---|
| Together | 1.10, 1.08, 1.10 |
| One client is early | 1.13, 1.08, 1.10 |
| Small batches | 1.11, 1.13, 1.08 |
| Key order | 1.77, 1.67, 1.58 |

So the design did not fix key order, although its test on 36 nodes passed. The first guess was partly right:

| Cause | Change |
|---|---|
| Among small merchants, adjacent samples differ in the merchant id, so a chunk was a whole merchant | Chunks of the last shard are sized for 4 times its densest samples. A hot chunk is striped by itself, not with its whole striping |
| The final placement gave the last shard 8 stripes, whose frozen keys were levelled | It stripes no edge of such a load, and frozen stripes count too |
| Levelling cut the last shard during the 102 MiB before its striping | [Early striping](early-striping.md) |
| The provisional shards used up the final placement's budget: 174 commands on 36 nodes | A table's own shards do not count |

With the first two changes, the 3 s after the first give 1.17, 1.05, 1.05 and 1.12 (seeds 101 to 104). Striping hot chunks without finer chunks
gave 1.16 to 1.31, on a table eight times as large. The cost of the finer chunks is that more range queries over small merchants visit every stripe; it is not measured.
