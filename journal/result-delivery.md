# Results after faults and planned stops

A node that left the up state had all open batches repeated for all its replicas, and a gateway's restart repeated
its streams whole. In a rolling restart, each step thus moved every open batch to a new round.

Now a fault repeats only undelivered rounds, for the shards that the node answered. Nodes hand their queries over before
a planned stop, and gateways their streams.

`benchmarks.failures rolling_restart --scale 0.5 --bounds 8`, bound 20 s, one run each on a shared machine:

| Build | Longest result delay | Completed | Longest acknowledgement | Small batches, p99 |
|---|---|---|---|---|
| 0.4.0 | 195 s | 59% | 21 s | 32 s |
| Handover, delivered round only in reports | 156 s | 82% | 15 s | 30 s |
| Handover, delivered round in the control log | 39 s | 98% | 0.6 s | 3.5 s |

The first attempt overlooked that the active coordinator stops with its host, and that its successor has no report of the stopped node.
