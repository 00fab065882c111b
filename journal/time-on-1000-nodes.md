# Where the time goes on 1,000 nodes

## Questions

One machine cannot show rates beyond about 64 nodes, and [the earlier runs](many-machines.md) kept too few counters.

1. Which rate per node does 0.8.0 sustain on 1,000 nodes, and which on 16 nodes of the same kind on the same day?
2. What do the machines wait for at that rate and above it: CPU time, the disks' caps, rounds, the coordinator or the slowest machine?
3. Which clients are last in the export, and why?

## Method

250 virtual machines of 2 cores each ran 4 nodes, a gateway and a client; the first of them and the three coordinators' machines had 4 cores. The network was tunnelled in user space, which is
most of "other programs". Processors differ by up to a factor of 2, and other tenants take CPU time. 16 further nodes ran the same beside them. Everything ran once.
[Benchmarks](../docs/internals/benchmarks.md#where-the-time-goes) defines the rows.

```sh
export RECORDS_PER_NODE=8000000 BOUND_SECONDS=200
benchmarks/scale-run start
benchmarks/scale-run flood plain 12000,18000,24000 --drain-seconds 30 --step-seconds 300 --warmup-seconds 150 --seconds 200 --check-export
```

## 0.8.0

On 16 nodes, every step but the last was acknowledged on time, and results missed their bound of 200 s by 1.5% and 12%. Their export took 168 s, against a limit of 61.

| Offered per node and second | Limit | Acknowledged | Completed | Acknowledgement p50, s | p99 | Result p50, s | p99 | Commits waited for |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 30,000 | 74,250 | 29,979 | 31,021 | 0.202 | 0.512 | 162 | 203 | - |
| 36,000 | 74,250 | 36,000 | 40,458 | 0.245 | 0.828 | 191 | 224 | - |
| 42,000 | 74,250 | 42,714 | 38,500 | 2.5 | 5.01 | 231 | 286 | sweep 62% |

On 1,000 nodes no step kept both bounds. The batches of a step complete during the next one, so the collapse at 18,000 also delayed those of 12,000.
From the last minute of the second step on, the coordinators had `--node-timeout 30s`, to show what remains without false failures. No client found a mismatch in the flood.

| Offered per node and second | Limit | Acknowledged | Completed | Acknowledgement p50, s | p99 | Result p50, s | p99 | Commits waited for |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 12,000 | 74,250 | 11,995 | 11,772 | 0.396 | 1.08 | 344 | 1,172 | - |
| 18,000 | 74,250 | 6,127 | 0 | 184 | 239 | 874 | 1,065 | control_state 45%, backlog 45% |
| 24,000 | 74,250 | 7,694 | 2,770 | 407 | 449 | 902 | 1,095 | backlog 100% |

| Seconds | Limit | Half | 90% | Last | Request p50 | Request p99 |
| --- | --- | --- | --- | --- | --- | --- |
| Load: acknowledged | 98.2 | 390 | 401 | 409 | 5.49 | 13.2 |
| Load: applied | 98.2 | 401 | 402 | 403 | - | - |
| Load: written | 98.2 | 446 | 446 | 446 | - | - |
| 12,000. Commit | - | 0.383 | 0.482 | 1.02 | 0.396 | 1.08 |
| 12,000. Superstep 1: a relay's fetch | - | 0.067 | 0.0843 | 0.199 | - | - |
| 12,000. Superstep 2: a node's fetch | - | 0.116 | 0.134 | 0.24 | - | - |
| 12,000. Superstep 3: a round's wait for the tree | - | 0 | 0 | 0.00355 | - | - |
| 12,000. Round: applied | 0.00763 | 0.8 | 1 | 2 | 2 | 8 |
| 12,000. Sweep: answered | 59.3 | 120 | 130 | 152 | 56.2 | 71.8 |
| 12,000. Results: delivered | 59.3 | 440 | 1,100 | 1,157 | 345 | 1,172 |
| 24,000. Commit | - | 397 | 423 | 466 | 393 | 450 |
| 24,000. Superstep 1: a relay's fetch | - | 0.177 | 0.251 | 1.54 | - | - |
| 24,000. Superstep 2: a node's fetch | - | 0.202 | 0.274 | 1.25 | - | - |
| 24,000. Superstep 3: a round's wait for the tree | - | 0 | 0 | 0.000941 | - | - |
| 24,000. Round: applied | 0.0193 | 3.2 | 5 | 40 | 16 | 25 |
| 24,000. Sweep: answered | 67.4 | 116 | 131 | 164 | 72.4 | 91.2 |
| 24,000. Results: delivered | 67.4 | 686 | 817 | 851 | 915 | 1,109 |
| Export: received | 52 | 112 | 222 | over 498 | 7.88 | 103 |

The export was cancelled after 500 s, so its rows were not checked as a whole. The `status` samples of that time were deleted by mistake; its limit is counted from 438 GB of queried bytes.
By the printed summaries, reads were 55% to 99% busy for 130 s, and under 10% from 170 s on.

| Percent: median / 90th percentile / largest | Load, 402 s | 12,000, 150 s | 24,000, 200 s |
| --- | --- | --- | --- |
| Machine: computing | 21 / 25 / 44 | 20 / 23 / 44 | 22 / 26 / 45 |
| Machine: kernel (sending, disk calls) | 20 / 22 / 32 | 19 / 22 / 32 | 21 / 24 / 36 |
| Machine: stolen | 8 / 18 / 49 | 9 / 26 / 58 | 13 / 32 / 55 |
| Machine: idle | 50 / 58 / 92 | 51 / 61 / 96 | 43 / 55 / 96 |
| Machine: other programs, within the first two | 16 / 18 / 27 | 16 / 18 / 29 | 15 / 18 / 32 |
| `gateway` processes: running | 6 / 7 / 12 | 7 / 9 / 16 | 8 / 9 / 18 |
| `gateway` processes: waiting for a core | 21 / 33 / 116 | 13 / 32 / 140 | 26 / 53 / 226 |
| `bench` processes: running | 4 / 5 / 7 | 6 / 7 / 11 | 8 / 9 / 13 |
| `bench` processes: waiting for a core | 14 / 23 / 62 | 13 / 33 / 157 | 56 / 134 / 360 |
| `coordinator` processes: running | 5 / 79 / 79 | 7 / 73 / 73 | 8 / 100 / 100 |
| `coordinator` processes: waiting for a core | 0 / 15 / 15 | 0 / 13 / 13 | 1 / 16 / 16 |
| `etcd` processes: running | 6 / 7 / 7 | 6 / 6 / 6 | 5 / 7 / 7 |
| `etcd` processes: waiting for a core | 1 / 6 / 6 | 1 / 6 / 6 | 1 / 9 / 9 |
| Node: computing | 8 / 9 / 16 | 7 / 8 / 15 | 8 / 10 / 16 |
| Node: kernel (sending, disk calls) | 2 / 3 / 4 | 2 / 2 / 4 | 2 / 3 / 5 |
| Node: waiting for a core | 21 / 34 / 100 | 14 / 29 / 114 | 22 / 55 / 215 |
| Disk: reading | 11 / 13 / 16 | 50 / 62 / 86 | 99 / 100 / 100 |
| Disk: writing | 68 / 72 / 79 | 11 / 13 / 24 | 5 / 8 / 34 |
| Disk: log, of the bytes read | 7 / 14 / 25 | 1 / 2 / 7 | 3 / 5 / 9 |
| Disk: spooled results, of the bytes read | 0 / 0 / 0 | 0 / 0 / 2 | 0 / 0 / 5 |
| Rounds: waiting for the next round | 10 / 11 / 12 | 34 / 40 / 44 | 38 / 41 / 43 |
| Rounds: fetching and inserting | 88 / 90 / 92 | 66 / 71 / 84 | 62 / 67 / 99 |
| Rounds: waiting for the tree | 2 / 4 / 12 | 0 / 0 / 0 | 0 / 0 / 0 |
| Tree: without credit for updates | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| Sweep: waiting for delivery | 0 / 0 / 0 | 0 / 0 / 2 | 0 / 0 / 10 |
| Commits: waiting for `backlog` | 95 | - | 100 |

The last machines at 12,000:

| Phase | Last machine | Likely cause | Stolen | Waiting for a core | Waiting for the tree | Work over the median | CPU per byte over the median |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Load: acknowledged | 47 | a slower machine | 27% | 51% | 3% | 1.01 | 1.31 |
| Load: acknowledged | 158 | a slower machine | 30% | 34% | 1% | 0.98 | 1.12 |
| Load: applied | 51 | a slower machine | 15% | 87% | 4% | 1.03 | 1.86 |
| Load: applied | 49 | none of its own | 7% | 18% | 2% | 1.03 | 1.01 |
| Load: written | 146 | none of its own | 7% | 16% | 2% | 0.99 | 0.98 |
| Load: written | 20 | none of its own | 7% | 19% | 3% | 1.00 | 1.01 |
| Commit | 179 | a slower machine | 56% | 105% | 0% | 1.03 | 1.46 |
| Commit | 214 | a slower machine | 58% | 80% | 0% | 0.99 | 1.27 |
| Superstep 1: a relay's fetch | 179 | a slower machine | 56% | 105% | 0% | 0.97 | 1.46 |
| Superstep 1: a relay's fetch | 214 | a slower machine | 58% | 80% | 0% | 1.02 | 1.27 |
| Superstep 2: a node's fetch | 179 | a slower machine | 56% | 105% | 0% | 1.03 | 1.46 |
| Superstep 2: a node's fetch | 51 | a slower machine | 15% | 71% | 0% | 1.01 | 2.01 |
| Superstep 3: a round's wait for the tree | 146 | none of its own | 10% | 13% | 0% | 0.99 | 1.04 |
| Superstep 3: a round's wait for the tree | 187 | none of its own | 3% | 13% | 0% | 1.08 | 1.07 |
| Round: applied | 179 | a slower machine | 56% | 105% | 0% | 1.03 | 1.46 |
| Round: applied | 183 | a slower machine | 15% | 20% | 0% | 0.97 | 1.21 |
| Sweep: answered | 235 | none of its own | 5% | 11% | 0% | 1.14 | 1.02 |
| Sweep: answered | 11 | none of its own | 1% | 8% | 0% | 1.02 | 0.82 |
| Results: delivered | 18 | a slower machine | 17% | 48% | 0% | 0.98 | 1.62 |
| Results: delivered | 235 | none of its own | 5% | 11% | 0% | 1.10 | 1.02 |

### What it shows

The median machine was half idle at every rate, and nodes waited for rounds. So the work was in coordination and tails, in this order:

| Finding | Measurement | Change |
|---|---|---|
| Every round waits for the group of a starved machine | 2 to 5 machines lose 50% to 80% of their CPU time, for 10 to 60 s, and then others do. Half of the nodes had a round after 3.2 s, and the last after 40 s | [Starved nodes](starved-nodes.md) |
| A starved node is declared down after 3 s, which repeats the queries of every open batch | At 12,000, one such event reread 30,000 batches and raised the result delay from 170 to 267 s. At 18,000, 52,000 batches went to one group, whose other nodes were then declared down too. Views reached their limit, and nothing was committed for 90 s | The same |
| Two machines spooled up to 355 MB per node, and read it back at under 1 MB/s | The last results came 7 minutes after all queries were answered | [Spool reads](spool-reads.md) |
| An endpoint of a widely striped range takes 100 to 490 s, on idle disks | 14 clients had only such endpoints | [The export's tail](export-tail.md) |
| A machine needs 0.77 cores at 12,000 | Nodes 0.34, the tunnel 0.31, the gateway 0.07 and the client 0.05. That is 117,000 operations per server CPU-second, against 307,000 on 8 nodes | [CPU time](routed-cpu.md), without a measurable gain |

Wrong guess: that the longer node timeout would restore the rate. It removed the stops, but 7,700 of 24,000 were acknowledged.

## A development build on the same machines

The servers were then restarted on the same table, with the changes for starved nodes, spool reads and the upload window.

| Offered | Seconds | Outcome |
|---|---|---|
| 18,000 | 0 to 200 | All acknowledged, at 1.0 to 1.7 rounds per second and with results in up to 179 s. No node was declared down. 0.8.0 had fallen behind within 20 s |
| 18,000 | 200 to 240 | Rounds nearly stood still for 25 s, with [holders waiting for memory](holder-memory.md) |
| 24,000 | 240 to 540 | 4,000 to 20,000 acknowledged. The active coordinator's event loop was saturated, on a machine that lost 52% of its time. With another coordinator, the stops of rounds returned |

That coordinator spent 18% of its loop on the batches' key samples, 17% on choosing proposals, 9% on parsing requests, 8% on `status` and 7% on admission's estimates.
While it was slow, holders stored twice the bytes that were committed, because clients uploaded their batches again.

A try without the wider round window showed nothing: restarting the three coordinators within 20 s ended the result streams, whose repeated queries then filled the rounds.
The fence of the last of those terms took 48 s.

## 0.9.0

The same questions, and whether a step above the sustained rate lowers it.

`f02f457` ran once on **other machines** of the same kind, with `15000,18000,21000 --step-seconds 250 --warmup-seconds 80 --seconds 160`. Their stolen time was much the same.
No node was declared down, and no client found a mismatch in 18 billion operations. Half a step is shorter than a bound, so the completed rates are omitted; every acknowledged batch had its results.

| Offered per node and second | Limit | Acknowledged | Acknowledgement p50, s | p99 | Result p50, s | p99 | Commits waited for |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 15,000 | 74,250 | 15,004 | 0.472 | 1.28 | 162 | 182 | - |
| 18,000 | 74,250 | 17,968 | 0.543 | 1.55 | 181 | 227 | - |
| 21,000 | 74,250 | 20,864 | 0.976 | 3.05 | 250 | 269 | backlog 8% |

21,000 was offered for 490 s in all. The backlog reached its limit after 240 s, and 20,400 and 19,900 were acknowledged in the two halves of the rest. So the collapse is gone at that rate; no higher one was offered.

| Seconds | Limit | Half | 90% | Last | Request p50 | Request p99 |
| --- | --- | --- | --- | --- | --- | --- |
| Load: acknowledged | 98.4 | 413 | 425 | 437 | 5.67 | 15.4 |
| Load: applied | 98.4 | 427 | 428 | 436 | - | - |
| Load: written | 98.4 | 470 | 470 | 471 | - | - |
| 18,000. Commit | - | 0.526 | 0.663 | 3.16 | 0.532 | 1.49 |
| 18,000. Superstep 1: a relay's fetch | - | 0.0769 | 0.118 | 0.3 | - | - |
| 18,000. Superstep 2: a node's fetch | - | 0.124 | 0.136 | 0.189 | - | - |
| 18,000. Superstep 3: a round's wait for the tree | - | 0 | 0.000417 | 0.018 | - | - |
| 18,000. Round: applied | 0.0112 | 1.25 | 1.25 | 2 | 2 | 4 |
| 18,000. Sweep: answered | 68.2 | 129 | 140 | 161 | 67 | 86.7 |
| 18,000. Results: delivered | 68.2 | 165 | 165 | 256 | 166 | 227 |
| 21,000. Commit | - | 0.92 | 1.21 | 21.3 | 0.944 | 2.98 |
| 21,000. Superstep 1: a relay's fetch | - | 0.17 | 0.292 | 0.752 | - | - |
| 21,000. Superstep 2: a node's fetch | - | 0.189 | 0.223 | 0.292 | - | - |
| 21,000. Superstep 3: a round's wait for the tree | - | 0 | 0.00105 | 0.0249 | - | - |
| 21,000. Round: applied | 0.0221 | 4 | 6.3 | 10 | 10 | 16 |
| 21,000. Sweep: answered | 68.4 | 141 | 171 | 236 | 83.6 | 122 |
| 21,000. Results: delivered | 68.4 | 237 | 237 | 245 | 246 | 269 |
| Export: received | 50 | 95 | 112 | over 138 | 6.71 | 41.3 |

The export was cancelled after 138 s, when the machines had to be returned and 3 of the 250 clients were still reading. So its rows were again not checked as a whole, and it has no shares below.
Reads were 48% to 57% busy for most of it. Its limit is counted from half of the stored bytes.

| Percent: median / 90th percentile / largest | Load, 428 s | 18,000, 250 s | 21,000, 160 s |
| --- | --- | --- | --- |
| Machine: computing | 20 / 24 / 29 | 27 / 34 / 47 | 35 / 42 / 51 |
| Machine: kernel (sending, disk calls) | 21 / 24 / 26 | 24 / 27 / 30 | 29 / 31 / 33 |
| Machine: stolen | 9 / 22 / 47 | 8 / 24 / 63 | 9 / 20 / 59 |
| Machine: idle | 49 / 57 / 89 | 38 / 49 / 88 | 26 / 37 / 90 |
| Machine: other programs, within the first two | 17 / 20 / 22 | 20 / 23 / 26 | 22 / 24 / 26 |
| `gateway` processes: running | 6 / 8 / 12 | 10 / 14 / 24 | 11 / 15 / 26 |
| `gateway` processes: waiting for a core | 21 / 37 / 53 | 29 / 61 / 258 | 47 / 93 / 220 |
| `bench` processes: running | 4 / 5 / 7 | 9 / 12 / 19 | 11 / 13 / 21 |
| `bench` processes: waiting for a core | 14 / 25 / 40 | 29 / 65 / 330 | 48 / 100 / 357 |
| `coordinator` processes: running | 5 / 73 / 73 | 9 / 82 / 82 | 9 / 91 / 91 |
| `coordinator` processes: waiting for a core | 1 / 16 / 16 | 1 / 17 / 17 | 1 / 33 / 33 |
| `etcd` processes: running | 8 / 8 / 8 | 9 / 9 / 9 | 8 / 8 / 8 |
| `etcd` processes: waiting for a core | 2 / 7 / 7 | 3 / 7 / 7 | 3 / 19 / 19 |
| Node: computing | 7 / 9 / 10 | 9 / 11 / 14 | 12 / 14 / 16 |
| Node: kernel (sending, disk calls) | 2 / 3 / 4 | 2 / 3 / 3 | 4 / 5 / 6 |
| Node: waiting for a core | 23 / 32 / 41 | 27 / 43 / 115 | 52 / 85 / 541 |
| Disk: reading | 13 / 17 / 23 | 54 / 63 / 77 | 90 / 96 / 100 |
| Disk: writing | 66 / 72 / 82 | 21 / 26 / 34 | 31 / 37 / 48 |
| Disk: log, of the bytes read | 17 / 27 / 42 | 2 / 5 / 11 | 4 / 8 / 16 |
| Disk: spooled results, of the bytes read | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| Rounds: waiting for the next round | 7 / 7 / 7 | 19 / 21 / 23 | 2 / 2 / 4 |
| Rounds: fetching and inserting | 86 / 90 / 93 | 81 / 83 / 87 | 98 / 99 / 100 |
| Rounds: waiting for the tree | 7 / 14 / 33 | 0 / 0 / 2 | 0 / 0 / 2 |
| Tree: without credit for updates | 0 / 0 / 2 | 0 / 0 / 0 | 0 / 0 / 0 |
| Sweep: waiting for delivery | 0 / 0 / 0 | 0 / 0 / 2 | 0 / 1 / 4 |
| Commits: waiting for `backlog` | 93 | - | 6 |

The last machines at 18,000:

| Phase | Last machine | Likely cause | Stolen | Waiting for a core | Waiting for the tree | Work over the median | CPU per byte over the median |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Load: acknowledged | 174 | a slower machine | 24% | 34% | 3% | 1.02 | 1.10 |
| Load: acknowledged | 178 | a slower machine | 41% | 37% | 3% | 1.03 | 0.94 |
| Load: applied | 118 | none of its own | 4% | 14% | 14% | 1.02 | 0.92 |
| Load: applied | 189 | a slower machine | 22% | 26% | 8% | 1.02 | 0.99 |
| Load: written | 152 | a slower machine | 14% | 27% | 3% | 0.85 | 1.37 |
| Load: written | 24 | a slower machine | 6% | 27% | 3% | 0.76 | 1.28 |
| Commit | 197 | a slower machine | 22% | 107% | 0% | 1.01 | 1.38 |
| Commit | 171 | a slower machine | 60% | 69% | 0% | 0.98 | 0.94 |
| Superstep 1: a relay's fetch | 171 | a slower machine | 60% | 69% | 0% | 0.00 | 0.94 |
| Superstep 1: a relay's fetch | 169 | a slower machine | 11% | 48% | 0% | 0.23 | 1.51 |
| Superstep 2: a node's fetch | 197 | a slower machine | 22% | 107% | 0% | 1.01 | 1.38 |
| Superstep 2: a node's fetch | 171 | a slower machine | 60% | 69% | 0% | 0.98 | 0.94 |
| Superstep 3: a round's wait for the tree | 237 | none of its own | 2% | 16% | 1% | 1.10 | 0.92 |
| Superstep 3: a round's wait for the tree | 4 | none of its own | 3% | 18% | 0% | 1.17 | 0.93 |
| Round: applied | 197 | a slower machine | 22% | 107% | 0% | 1.01 | 1.38 |
| Round: applied | 171 | a slower machine | 60% | 69% | 0% | 0.98 | 0.94 |
| Sweep: answered | 202 | none of its own | 2% | 18% | 0% | 0.97 | 0.99 |
| Sweep: answered | 197 | a slower machine | 22% | 107% | 0% | 1.05 | 1.38 |
| Results: delivered | 197 | a slower machine | 22% | 107% | 0% | 0.33 | 1.38 |
| Results: delivered | 24 | a slower machine | 8% | 41% | 0% | 0.48 | 1.40 |

Two of the four machines of the 16 nodes had no idle time, one of them with 42% stolen. Clusters of that size have no routing level, and so no relief for starved nodes. This is therefore no comparison with 0.8.0's row:

| Offered per node and second | Limit | Acknowledged | Acknowledgement p50, s | p99 | Result p50, s | p99 | Commits waited for |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 30,000 | 74,250 | 30,100 | 0.593 | 4.24 | 160 | 186 | - |
| 33,000 | 74,250 | 31,825 | 0.608 | 24.7 | 187 | 327 | - |
| 36,000 | 74,250 | 36,250 | 0.64 | 4.69 | 213 | 325 | - |

### What stands in the way

**No step kept both bounds,** on either size. 15,000 kept that of the results, with acknowledgements 0.3 s late. That is half of the 30,000 at which 16 nodes do the same, against a target of 80%.

| Target | Obstacle | Measurement |
|---|---|---|
| 24,000 per node | CPU time. The changes for it gained nothing measurable | At 21,000 the median machine is 26% idle and loses 9%, while a tenth lose over 20%. The tunnel takes a third of the busy time. The starved set was at 80 to 125 nodes, of a limit of 125, even at 15,000 |
| | The coordinator's one thread | Its process takes 0.82 cores at 18,000, and 0.91 at 21,000 |
| | Rounds are applied one at a time | At 21,000, nodes are within a round for 98% of the time, with 0.16 cores. A call for slices takes 0.19 s |
| Acknowledgements in 1 s | Entries are 200 ms apart, and a starved machine's gateway and client stay slow | The median is 0.47 s at 15,000. At 18,000, one client waited for up to 153 s, and no other for over 4 s |
| Results in 200 s | Every batch waits for the last node's sweep, which pauses until the deadline is near | At 18,000 reads are 54% busy and a cycle takes 67 s, yet the p99 is 227 s. Its batches also met the next step |
| An export in 100 s | The clients' and gateways' speed, and a fixed division of the endpoints | The median client needs 95 s with the disks half idle. The last three had 7 to 13 endpoints, against about 45 |

Seen and left:

- A repetition after a lost host still puts every open batch into every view, where 52,000 stopped all commits on 0.8.0. No host was lost in this run.
- Connections per node rose to a median of 570 and a 90th percentile of 1,500 at 21,000, from 320 and 360.
- The idle cluster of 0.8.0 went on splitting shards, about 2 per second.
