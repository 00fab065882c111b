# Result delivery

## Faults and planned stops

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

The test of a gateway's restart then failed once: `buftree results` learned a batch's table by subscribing to it twice, so every query
ran three times, and the test took its count between two of them. The action `describe_result` replaces those subscriptions.

## Slow and paused readers

The sweep advances all ranges over a key together, at the rate at which their rows leave memory. Each paused reader could spool as much as
`--memory`, so 100 of them [held a fast reader](bugs/many-paused-readers.md) until the gateway reset them.

The plan was to remove the spool: nodes produce rows only against a gateway's credit, and the queries of a stream without credit leave the tree
and meet the sweep again. To learn what that costs before building it, one variant sets the quota to 0, which suspends a stream at its first
spooled chunk. It is the commit "Suspend a stream instead of spooling its rows". This favors the plan: it resumes queries locally at their exact key,
without a control entry or a read of the log.

`benchmarks.slow_readers` has two nodes of 128 MiB and 100 IOPS, a table of 150 MiB, and another client that keeps the sweep busy. The machine was
shared, and the variants of each column ran at the same time, except 0.5.0. Times are in seconds, one figure per run.

| | Slow reader of a range | Reader of lookups, with pauses of 4 s | Fast reader beside 100 paused ones |
|---|---|---|---|
| **8 MiB/s, a cycle of about 10 s** | at best 61 | | |
| 0.5.0 | 64 | 27 | 84 |
| One write for all slow streams | 67 | 28 | 79 |
| That, and no quota | 64 | 36 | 24 |
| That, and a quota by credit. Chosen | 71 | 30 | 28 |
| **3 MiB/s, a cycle of about 26 s** | at best 153 | | |
| No quota | 202, 170, 195 | 77, 78, 77 | |
| A quota by credit | 167, 161, 162 | 34, 42, 45 | |

With 64 MiB, the third case took 109 s in 0.5.0 and 25 s with the credit. The other client's longest delay fell from 36 to 16 s.

Without a spool, a pause of a few seconds costs a batch of lookups a whole further cycle, and the cost grows with the table. A gateway's planned restart is
such a pause for all of its streams, so near the peak it would double their delay. While cycles are short the two designs are alike, and the first
guess, that a slow range would be several times slower, was wrong: it lost 5 to 21%.

So the spool stays, and the credit limits it instead. A stream may spool the rows that its queries entitle it to, 8 times what its reader has recently
taken from the spool, and an equal part of one budget for all streams. Lookups thus keep the whole quota, a slow reader earns it within a cycle, and paused
readers of ranges are suspended after a small part. The node computes this from accepted deliveries, so no call changed. The slow reader's 71 s against 64 to 67
is one run, and was not examined.

Rows that have been produced also need a place when credit is withdrawn: even without a quota, the 100 paused readers spooled 30 MiB, on nodes with
3 MiB for undelivered rows. A design without a spool would have to drop those rows and repeat their queries.

### Not built

- Rows do not name the interval that they complete, and a node still reports completion in four ways. A repeated row is dropped by its key. Only
  [aggregates](pushdown.md) need intervals, and their parts carry them.
- Results can still [stall on full disks](bugs/full-disk-stalls-results.md). The wait that its test shows is for a spill of deferred queries, which credit for rows would not remove.
