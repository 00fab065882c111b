# A cost model in the simulator

## The problem

Simulated processes took no time. So 1,024 simulated nodes passed every test while real clusters lost most of their
rate per node, and stalled under a burst when CPU time was short. Two feedback loops caused the stalls: hedged
fetches multiplied the exchange's work, and retried control calls deposed the coordinator. Neither can start unless
answers are late because of load. Runs on real machines showed them, but take many minutes and never repeat.

## The design

Each process has an event loop and a thread per blocking call. They share their machine's cores equally with all other
runnable threads. [The manual](../docs/internals/scale-simulation.md) describes the use.

| Question | Options | Choice |
|---|---|---|
| Where CPU time comes from | Measuring each callback, or prices for counted steps | Prices. A prototype measured, and equal runs differed by up to 10%; no test can assert on that. The simulator's caches are also far colder than a real process's |
| How 1,000 nodes fit in one process | Real data, fewer messages, or smaller data | Data 32 times smaller and charged 32 times. The loops depend on the numbers of segments and messages, and on the ratio of a round to the caches, which all stay real |
| How the data's size constants shrink | A smaller `--memory`, or a divisor in the code | A divisor, `ScaleDataBytes`. A smaller memory also shrinks the control state's limit, and leaves fixed thresholds such as that of a small table 32 times too large |
| When a callback's messages leave | After its CPU time, or at once | At once, and the thread is busy afterwards. That needs no queue of deferred effects, and only the last callback's time is missing from a latency |

| Step | Price | Source |
|---|---|---|
| A frame, at each end | 30 µs, 10 ns per header byte, 2 ns per payload byte | Assumed |
| A byte built, decoded, relayed, applied | 6, 4, 1, 8 ns | Assumed |
| A part applied, a payload encoded, a command, an edited shard | 5 µs each | Assumed; a placement took 14 µs per shard in the prototype |
| A scanned shard | 100 ns | The prototype measured 17 to 150 ns, by the kind of scan |
| A scanned segment; a range searched in a segment | 300 ns | The prototype measured 530 µs for 700 batches; assumed |
| A byte of the status document | 60 ns | The prototype measured 46 to 78 ms for 0.8 MB |
| Any callback | 1 µs | Assumed |

With these, a node of a 16-node load takes 4.4 µs per insert. Real ones took 3.8 µs per operation of a mixed flood.
The prices were not fitted, and the model omits disks, links, the sweep's reads and the coordinator's loops over nodes.
It shows counts and feedback loops. It does not predict rates: its load lost only 8% from 16 to 256 nodes, where real
nodes took twice the CPU time per operation.

## It reproduces both loops

On the commit that adds the model, with `--nodes 100 --memory 64MiB --nodes-per-gateway 20 --nodes-per-client 5 --rate 100
--batch-size 5000`, a burst of 5 million, and 30 to 42 s of wall time each:

| Further options | Burst | Relayed / applied | Peers (floor 18) | Takeovers | False "down" |
|---|---|---|---|---|---|
| `--shared-cores 1 --isolate-coordinators --phases burst` | Unfinished after 40 s | 3.41 | 83 | 0 | 1 |
| `--shared-cores 3 --phases flood,burst --seconds 3` | 13 s; acknowledgements took up to 13 s | 1.02 | 20 | 11 | 0 |

Both are milder than on real processes, where 100 nodes on 3 cores had 19 to 25 terms and stalled. The fetch loop needs
few cores per node: with 1.5 cores the ratio was only 1.15.

**A wrong guess.** A ratio of relayed to applied bytes above 1 was meant to show hedges only. A calm flood on 64 nodes had 1.34.
Moves had put the replicas of many shards in different groups, and each of those relays the updates. The report
therefore prints the fraction of such shards.

## Before and after the work on scale

"Before" is f0ce677, which adds the model, and "after" is c6ed8d5. Between them lie the changes to the exchange, liveness,
placement and [follower scans](follower-scans.md), and to the tree and the blocks. Seed 1, one core per 4 nodes and a gateway,
and groups of the square root of the size. The phases last seconds, so they show no steady state of the trees. No run had
a wrong lookup, and the only takeovers afterwards were those of a paused coordinator.

The two overloaded bursts from above:

| Options | Burst, s | Relayed / applied | Peers (floor 18) | Takeovers | False "down" | Longest acknowledgement, s |
|---|---|---|---|---|---|---|
| 1 core, coordinators apart | over 40 to 36 | 3.41 to 1.01 | 83 to 22.5 | 0 to 0 | 1 to 0 | no flood |
| 3 cores | 13.4 to 10.6 | 1.02 to 1.00 | 19.5 to 18 | 11 to 0 | 0 to 0 | 13.0 to 2.3 |

The load, with `--nodes N --phases load,flood --seconds 5`:

| Nodes | Inserts/s per node | Fullest / mean | Relayed / applied | Fetches per node and round | Rounds | Moves | Acknowledgement p99, s |
|---|---|---|---|---|---|---|---|
| 16 | 34,999 to 41,440 | 1.35 to 1.07 | 1.22 to 1.01 | 9 to 9 | 11 to 14 | 70 to 0 | 6.4 to 3.0 |
| 64 | 35,147 to 42,243 | 1.42 to 1.18 | 1.17 to 1.00 | 21 to 22 | 11 to 15 | 174 to 0 | 5.4 to 3.0 |
| 256 | 32,159 to 36,391 | 1.49 to 1.33 | 1.01 to 0.99 | 51 to 40 | 11 to 12 | 60 to 1 | 6.5 to 3.5 |

The flood of the same runs, at 5,000 operations/s per node; on 1,000 nodes with `--phases flood`:

| Nodes | Cores per node | Frames/s per node | Relayed / applied | Most peers | Fullest / mean | Shards scanned per entry | Acknowledgement p99, s | Result p99, s |
|---|---|---|---|---|---|---|---|---|
| 16 | 0.021 to 0.019 | 86 to 67 | 1.34 to 1.00 | 6 to 6 | 1.22 to 1.08 | 10 to 3 | 0.08 to 0.08 | 0.2 to 0.2 |
| 64 | 0.028 to 0.026 | 163 to 156 | 1.35 to 1.00 | 14 to 14 | 1.25 to 1.13 | 26 to 2 | 0.11 to 0.11 | 0.3 to 0.3 |
| 256 | 0.037 to 0.030 | 222 to 185 | 1.22 to 1.01 | 30 to 30 | 1.74 to 1.34 | 1,912 to 71 | 0.28 to 0.18 | 1.2 to 1.1 |
| 1,000 | 0.051 to 0.034 | 335 to 186 | 1.01 to 1.00 | 127 to 131 | 3.50 to 5.39 | 4,424 to 420 | 0.76 to 0.41 | 3.4 to 3.2 |

With `--nodes N --phases flood,burst,pauses --seconds 3`, the duration of the burst, and the longest acknowledgement in each phase, in seconds:

| Nodes | Burst applied in | During the burst | Node paused | Aggregator paused | Coordinator paused |
|---|---|---|---|---|---|
| 16 | 1.1 to 1.1 | 0.21 to 0.37 | 0.33 to 0.31 | 0.32 to 0.33 | 0.62 to 0.60 |
| 64 | 1.2 to 1.1 | 0.32 to 0.43 | 0.36 to 0.37 | 0.11 to 0.10 | 0.64 to 0.61 |
| 256 | 2.2 to 1.5 | 0.86 to 0.69 | 0.91 to 0.52 | 0.47 to 0.21 | 1.32 to 0.67 |

**What got worse, or is still open.** On 1,000 nodes the fullest node applied 5.4 times the mean in the flood's seconds 3 to 8,
against 3.5 before, and 8 times in the first 3 s in both runs. The first batch has only 100 records per node there. One node called
131 others, against a mean and floor of 62. [A later entry](first-batches.md) has both causes. The load, the burst and the pauses were not run on 1,000 nodes:
its flood alone takes 5 minutes and 10 GB. Scanned shards per entry still grow with the moves, and parts per node and round with the segments.
