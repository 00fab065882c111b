# Why real clusters stayed below the model

The model of the trees holds 175,000 operations/s per node. Up to `319b9a3`, no real run of 8 nodes kept both bounds at 130,000.
Every run here had four virtual machines of its own, and none had a mismatch.

| Commit | Has | Offered | Outcome |
|---|---|---|---|
| `f21e2da` | | 120,000 | 96,750 completed, results after 495 s |
| `41f0438` | generations, levelling, less CPU time | 130,000 | 128,600; acknowledgement p99 0.89 s, results 215 s and rising; 196 B read and 198 written. 600 s of warm-up, 400 measured |
| `41f0438` | | 150,000 | The first cycle took 280 s. Acknowledgements were 88 s behind after 680 s. Stopped |
| `f007f81` | also the scheduler and columnar blocks | 155,000; 165,000 | Commits waited from 130 s and 190 s on. Stopped after 270 s |
| `319b9a3` | also placement, and no striping of a load | 130,000; 145,000 | The next table |

| Offered per node | 130,000 | 130,000 | 130,000 | 145,000 | 145,000 | 145,000 |
|---|---|---|---|---|---|---|
| Completed per node | 126,800 | 114,000 | 90,200 | 129,000 | 128,600 | 118,700 |
| Acknowledgement p50, s | 0.4 | 19.9 | 365.9 | 129.2 | 89.6 | 155.5 |
| Acknowledgement p99, s (bound 1) | 36 | 94 | 507 | 368 | 273 | 314 |
| Result delay p99, s (bound 200) | 281 | 287 | 678 | 541 | 437 | 472 |
| Bytes read, written per operation | 195, 191 | 230, 204 | 287, 214 | 234, 195 | 224, 187 | 243, 192 |
| Mean share of the read cap, of the write cap | 74%, 72% | 78%, 69% | 77%, 57% | 90%, 75% | 86%, 72% | 86%, 68% |
| Busiest node's reads, writes over the mean | 1.05, 1.02 | 1.09, 1.07 | 1.09, 1.07 | 1.04, 1.01 | 1.04, 1.04 | 1.03, 1.04 |
| Tree bytes per record and copy | 106 | 106 | 104 | 111 | 110 | 110 |
| Operations per server CPU-second | 191,000 | 168,000 | 138,000 | 162,000 | 188,000 | 163,000 |
| Peak memory, MiB | 258 | 269 | 270 | 270 | 271 | 268 |

- The runs before `319b9a3` striped ranges during the load, whose batches hold single merchants, and unstriped
  them during the flood. That was thought to be the cause. It is gone, and the rate did not rise.
- 130,000 was chosen as the safe rate, from the model less 25%. That was wrong, and no lower rate was run.
  Two of its three runs were on time for about 17 and 20 minutes. Then commits fell 40 to 90 s behind.
- In the third, the balancer named two nodes' CPUs as slow after 80 s of flood, moved up to 489 MB from one of them,
  and withdrew that judgement 3 s later. Commits waited from then on. Stored bytes ranged from 3.9 to 5.0 GB, and
  nodes spooled results. Its nodes' CPU times differed by half. Which of these is cause and which effect is not known.
- Reads are 195 to 287 B per operation, against 159 in the model, which has not been explained. At 145,000 they take
  86 to 90% of the cap, so they are the limit there. At 130,000 they take only 74 to 78%, so one node's limit on
  updates, a move or the delivery of results must pace the rounds. `status` does not show that limit.
- Nodes peaked at 258 to 271 MiB with `--memory 256MiB`, against 237 at `41f0438` and 217 in 0.2.0. The heap is
  trimmed later and blocks are larger; neither was measured by itself.
- The scheduler has never been compared with the old policy on real machines by itself, and `41f0438` did no worse at
  130,000. The model has no moves, no slow machines and no delivery of results.

## What the counters showed

`status` first got disk bytes by purpose, each node's limit on updates, and the time for which rounds and sweeps wait.
One standard run of `fd12b91` at 150,000, polled every 2 s, then showed five causes. It fell behind twice.

| Observation | Cause | Change |
|---|---|---|
| One node admitted 90,000 updates/s instead of 180,000, with a cycle of 140 s of the allowed 171 | The limit was the difference of two sizes that are 12% apart, so 5% of error took 40% of the rate. That node counted 3.0 GB as swept and read 2.1 | The limit corrects the latest cycle's rate, with a gain of 3, and counts only the keys of that cycle's passes |
| The same node had all its keys marked as swept from the start of the load | One lookup of the benchmark's own table was dense in the nearly empty tree. Marks last for up to four deadlines | A tree of a few extents is not marked |
| 450 MB moved from a "slow" CPU, which had recovered 4 s later. Levelling moved data for minutes | Three short rounds counted as lag, and 10 s of CPU time as speed | Lag needs a backlog of two full rounds. Averages span updates of half the stored bytes |
| Merges wrote 55 B per operation | With 9 GB free and 3 GB of leaves, the rule for short disks capped the ratios at 1.5 instead of 2.5. It counted the buffers against their own space | The buffers' space counts as usable |
| Sweeps waited for the delivery of results for 10% of the time, and up to 95% on one node. Acknowledgements took 0.3 to 0.7 s | The tunnel between the machines took a whole core of each. With up to 20% of stolen CPU time, results spooled and cycles took 200 s | LZ4 between machines. Each client uses its own machine's gateway, and machines have 8 cores |

Two more came from a scaled run. A pass that ended before an earlier one removed that one's keys from the measured
cycle, but not its time. And the sweep paused according to a cycle without merges, and then met one in which every
pass merged; it now keeps a margin of 30%.

Bytes per acknowledged operation, from the counters:

| | Model, 165,000 | `fd12b91`, on time at 150,000 | The same run, behind, at 72,000 | With the changes, at 165,000 |
|---|---|---|---|---|
| Read: sweeps | | 126 | 305 | 128 |
| other merges | | 51 | 57 | 44 |
| spilled queries | | 9 | 16 | 8 |
| the log | 0 | 0 | 35 | 0 |
| scrub, spool and backfill | 0 | 3 | 7 | 2 |
| **in all** | **167** | **189** | **420** | **182** |
| Written: the log | | 73 | 76 | 73 |
| flushes | | 54 | 53 | 54 |
| merges | | 55 | 91 | 47 |
| spilled queries | | 7 | 7 | 7 |
| **in all** | **178** | **190** | **229** | **182** |
| Sent between servers | | 432 | 630 | 249 |

So the 195 to 287 B of the earlier runs were an effect: a sweep reads the same bytes per second however few operations
are admitted. Part of the remaining 15 B over the model is the margin, which shortens the cycles; it adds 13 B in the model.
The last column is one run, which lacked only the second change. Its p99 was 0.36 s for acknowledgements and 160 s for results.
Its busiest node read and wrote 1.02 times the mean.
That run changed the machines and the code at once, so it does not show what each change gains.

### Each change by itself

Scaled runs have 4 nodes with 8 million records each, a bound of 50 s and the `hdd` caps, on 5 to 9 cores of a loaded
machine. Each figure is one run.

| Change | Before | After |
|---|---|---|
| None, 155,000 offered | held, with results in 49 s | |
| The limit, the measured cycle and the margin, 178,000 offered | 136,000; the rate swung between 76,000 and 198,000 | 178,000 for 170 s, until the five cores limited it |
| All changes, 168,000 offered, two runs | | both held the rate; the longest delays were 46 s and 52 s |
| The margin, in the model with 20 ns per byte read, at 165,000 | results in 167 s, 171 B read | 148 s, 184 B |
| LZ4, on loopback | 379 B sent per operation; the nodes took 32.8 CPU-seconds | 233 B; 38.7 CPU-seconds |

LZ4 therefore stays off on loopback. Its gain on the tunnel, and its balance on an ordinary network, were not measured alone.

- **Wrong guesses.** Reads of the log were thought to make a backlog permanent, but the first one, of about 27 s, was gone
  after 150 s, at up to 207,000 operations/s. Levelling moves of single shards did no visible harm, and were left alone.
- **Why no test saw it.** The model has unlimited disk space, one table, no balancer and no delivery of results. Scaled
  runs on one machine held 155,000 with all these faults.

### Overload

The model at full size, offered 262,500:

| Limit | Acknowledged | Result delay p99 |
|---|---|---|
| The difference of sizes | 179,700 | 205 s |
| A correction from the measured cycle alone, gain 2 | 189,400 | 245 s |
| From the predicted cycle, gain 2; **3**; 4 | 206,100; **204,900**; 188,600 | 217 s; **211 s**; 211 s |
| Gain 3, aiming at 90% of the deadline | 197,000 | 206 s |

Real scaled runs, offered 255,000, still swing: updates first take the writes from the merges, and then the limit leaves
the writes idle while reads are at their cap. Reads of the log take 2.5 to 7.5 MB/s, against 2.3 in the model.

| Variant | Nodes | Acknowledged | Longest delay |
|---|---|---|---|
| As above | 4; 2 | 145,000; 144,000 | 67 s; 69 s |
| The second pass merges only at twice the due ratio | 2 | 135,000 | 71 s |
| The limit is at least 80% of the latest rate | 2 | 166,000 | 65 s |
| Both | 2 | 139,000 | 70 s |
| The client has 4 pending batches instead of 32 | 4 | 160,000 | 65 s |
| **The gateway holds back all but 4 batches of a session while its commits wait** | 4 | 172,000 | 57 s |

The runs of two nodes lacked CPU time, and the floor of 80% delays the model's results by 19 s, so neither rule was taken.
The last run was shorter (100 s), and also had other changes of the tree. Its log reads fell to a mean of 2 MB/s.

A limit on each gateway's uploaded bytes was rejected on paper: later batches of a session could hold it against an earlier
one. A window by session counter cannot deadlock. Batches without a session are not held back, and the coordinator's three
gates remain.

### The rate search

The search took a merge debt of 70% for overload, which an ordinary flood reaches. It also begins with empty buffers,
exceeds the capacity, and then measures the recovery: 8 nodes settled at 102,000 with writes at 62% of their cap. It now
uses a debt of 100%, and raises the rate while warm-ups have capacity to spare. Four nodes then settled at 145,000.

## The confirming runs

Three runs of `c85f683` held 165,000; [the table below](#the-standard-runs-of-c85f683) has them. No higher rate was tried.
Both caps are 89% used, so at these bytes per operation the limit is about 185,000.

On `ssd`, 330,000 and then 310,000 were offered. The backlog stood at its limit for most of the first run and part of the
second, with the disks at 86% and 91% of their caps in the second. Which node or limit paced the rounds was not examined.

## 256 nodes

Offered 22,000 per node, `f007f81` completed 21,995, with an acknowledgement p99 of 1.35 s, results in 105 s, and
3,400 shards. Offered 24,000, `319b9a3` completed 19,812, with 1,240 shards. Sampled machines had no idle CPU time in
the first run. The rates differ, so these two runs do not show whether the new placement helps or hurts.

## Quick runs of 0.2.0 and of a development build of 0.3.0

| Alternately, on an otherwise idle virtual machine with 32 cores | Operations/s per node, and result delay p99 (bound 25 s) |
|---|---|
| 0.2.0 | 85,500 (25.2 s), 87,000 (22.6 s), 98,500 (22.6 s) |
| `a4e1359`, a development build of 0.3.0 | 158,300 (25.1 s), 137,200 (21.1 s), 138,000 (22.2 s) |

Each commit used its own search, and that of 0.2.0 settles lower, so part of the factor of 1.6 is the search's.

## Cost of the integrity checks

0.3.0 checks more than `6539e71` does: the holders of each commit, the identity of tables and blocks, and free space. At a fixed rate without disk
caps, that has no measurable cost. The builds ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores.
No run had a mismatch. The peak rate was not compared.

```sh
buftree bench flood --nodes 8 --profile none --records-per-node 2000000 --rate 1000000 \
    --warmup-seconds 10 --seconds 40 --drain-seconds 5 --json
```

| Range of the runs | `6539e71` | 0.3.0 (`2f10836`) |
|---|---|---|
| Operations per CPU-second | 254,000 to 259,000 | 267,000 to 269,000 |
| Acknowledgement p99 | 97 to 106 ms | 92 to 94 ms |
| Result delay p99 | 4.6 to 5.2 s | 4.8 to 5.7 s |
| Bytes written per operation | 183 to 185 | 177 to 187 |

## The standard runs of `c85f683`

These runs of `c85f683`, before 0.3.0, had 8 nodes of 256 MiB with two copies, 256 million records, and the mix `steady`.
Each run on `hdd` had a fresh seed and four virtual machines of its own, with 8 AMD EPYC cores. A machine ran two nodes, a
gateway and a client of that gateway, and three of them also a coordinator. Their network is tunnelled, which costs CPU
time, and their speeds can differ by a factor of 2. The caps were the nodes' own:
`--disk-bandwidth 32MiB --disk-iops 200 --result-deadline 180s`.

```sh
buftree bench flood --cluster OWN_GATEWAY --table flood --process-count 4 --process-index INDEX \
    --rate $((8 * OFFERED)) --drain-seconds 10 --warmup-seconds 800 --json
```

The two runs on `ssd` shared one table, and had that profile's caps, a deadline of 90 s and a warm-up of 400 s.

| Profile | `hdd` | `hdd` | `hdd` | `ssd` | `ssd` |
|---|---|---|---|---|---|
| Offered per node | 165,000 | 165,000 | 165,000 | 310,000 | 330,000 |
| Completed per node | 165,000 | 165,000 | 164,980 | 310,000 | 308,250 |
| Sustained; within both bounds | yes; yes | yes; yes | yes; yes | yes; no | no; no |
| Acknowledgement p99, s (bound 1) | 0.32 | 0.50 | 0.38 | 9.4 | 56.5 |
| Result delay p99, s (bounds 200 and 100) | 161 | 161 | 161 | 84 | 147 |
| Bytes read, written per operation | 182, 180 | 182, 181 | 181, 181 | 197, 186 | 201, 185 |
| Mean share of the read cap, of the write cap | 89%, 88% | 89%, 89% | 89%, 89% | 91%, 86% | 93%, 85% |
| Busiest node's reads, writes over the mean | 1.02, 1.01 | 1.02, 1.01 | 1.02, 1.01 | 1.04, 1.01 | 1.04, 1.03 |
| Tree bytes per record and copy | 115 | 115 | 115 | 115 | 122 |
| Operations per server CPU-second | 252,000 | 196,000 | 203,000 | 207,000 | 198,000 |
| Peak memory, MiB | 227 | 228 | 227 | 245 | 245 |

The rates were chosen, not searched. The trees had height 3, and 10 billion checked operations had no mismatch. Delays
run from the scheduled time, so they include all the waiting of a client that has fallen behind. A run needs about 60 GB of disk.

At the same time, [deferred RocksDB](../docs/internals/benchmarks.md#the-peer) ran three times on `hdd`, each on a virtual machine with 2
cores. It reached 70,300, 70,400 and 71,000 operations/s, so that build was 2.3 times as fast.

In the standard run on `hdd`, both caps were 89% used. Of 181 bytes written per operation, 134 were the log, flushes and spilled queries, which no
schedule changes. Merges write the rest, to keep space at 2.4 times the compacted size.
