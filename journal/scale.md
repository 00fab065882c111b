# From 8 to 1,000 nodes

The virtual machines' network is tunnelled in user space. At 260 nodes the tunnels took about half of
each machine's CPU time, an estimated 115 µs per packet, so messages and bytes both count more than on
a real network. [Later runs](many-machines.md) have their own file.

## One lagging node paced 64

The first load on 64 nodes ran at 24,000 records/s per node, with the median disk a quarter busy. One
node stayed 16 rounds behind, with an idle disk. The first guess was merges blocking the slowest node.
But it received 37 MB/s to apply 9, and so did its relays.

A relay's cache held 1.6 rounds. Each request of a node that was further behind had a holder read and
decode a whole segment, and send the whole group's slice. Those requests were slow, so it stayed
behind. At 1,000 nodes the same request would decode 1,000 times the bytes it needs.

| Option | Finding |
|---|---|
| Let it fetch from the holders | Saves the network, not the decoding |
| Cut every group slice per member at once | Copies everything twice for nodes that are in step |
| **On eviction, keep the parts of members that have not passed the round** | Costs only what lags |

Together with rounds of half the size, credits that fit the slice and more fetches at once, the load
ran at 39,000 per node, against 40,000 to 46,000 on 8. These were not measured apart.

The next limit was a last group with fewer members: 4 of 16 at 260 nodes, and 1 of 8 at 65. Its
relays assumed slices of a full group, and kept too few in flight.

## Hedging collapsed a saturated network

A flood that exceeded the CPU of 64 nodes fell to a tenth of its rate. Transfers took longer than the
fixed hedge timeouts, so each was sent two or three times. Heartbeats queued behind them, nodes were
declared down, and their queries were repeated. Timeouts now stretch to 4 times the mean latency, and
refused results are sent again only after an empty probe. The next overloaded runs, on 65 and 260
nodes, kept a quarter to a half of the offered rate and lost no node, but also had a `--node-timeout`
of 10 s.

## Retries collapsed the coordinator

The first start of 1,000 nodes lost its coordinator when 200 clients sent their first batches, each
with 512 KiB of samples. Every process then retried all coordinators every 20 ms, and the coordinators
deposed each other. Now timeouts grow with the cluster, gateways follow the log through aggregators,
and samples are sent once. The second start worked, but also had coordinators with 6 cores instead
of 2.

## Control state

These were calculated before the first large run, and fixed without a measurement:

- Each subscription held its own key ranges. Losing a host would have added 8 KB to each of tens of
  thousands of open batches, in every process. They now share sets by hash.
- Each entry scanned all open batches for completion. They are now indexed by stream and round.
- Each directory version recomputed every member's ranges. Edits now update them.

## Bytes and messages

At 260 nodes a machine sent 6,750 packets per second, most of them small. Control entries and reports
are now at least 50 ms apart from 250 nodes on, results wait up to 600 ms for more rows, and routed
slices and results are compressed with LZ4. At 1,000 nodes a node receives 1.8 bytes per byte that it
applies, against 2.1 at 260 without compression. Hedged transfers take back much of the gain.

## A first batch that misleads

One load began with a batch of a single merchant. The table's splitters came from it, and 62% of the
traffic hit one shard. Scattering and about 700 moves levelled it within 100 s.

## What stopped 1,000 nodes

The load of 17 billion records finished, at 16,000 per second and node. The coordinator's thread was
89% to 97% busy, with 6,400 to 8,100 shards and 126 striped ranges. Five nodes on one slow machine were
drained.

The flood, at 16 million operations/s, fell from one round per second to one in ten. Updates pass two
routing levels, but a batch's queries reach nearly every node, and each node then sends a few rows to
each of 200 gateways. Relays forward those messages one by one, and connections per node doubled to
2,400. Untried: merging result messages per group at the relay, and retries that keep to the relays.

To lower the rate, every process was restarted. About 50 nodes registered again; the coordinator stayed
above one core, with 7,239 unreachable shards, until the cluster was given up. Suspected, not confirmed:

- A process without state does not know the cluster's size, so its timeouts are those of a small
  cluster while 1,200 processes fetch the snapshot from the coordinator.
- Each registration repeats the queries of every open batch.

The simulator charges no CPU time, which is why its 1,024 nodes show neither problem.

## Second series

Reading the code with those two failures in mind, and profiling 1,200 idle processes on one machine,
gave this list. The changes went in together, so only the idle cost has a figure of its own.

| Cost | Change |
|---|---|
| A call per node and stream, forwarded one by one: 400 calls per node and interval | One call per relay, and one from the relay per gateway: 33 |
| Every report listed a floor for each stream with undelivered rows, up to 200 | Only late streams are listed. The others lower the answered round |
| TCP keepalives after 2 s, on up to 2,400 connections per node | None. Calls have timeouts, and idle connections close after a minute |
| A hedge to the second holder opened a connection to any node | Holders have the same position in their groups |
| Each change of a node's state scanned all open batches, in every process | One scan per entry. Beyond 512 ranges, everything is repeated |
| Three scans of the directory per entry, in every process | Cached until an edit |
| Without state, a process retried every 20 ms with a timeout of 0.5 s | Both grow with the time since its start |
| Polls every 50 ms, a wake-up per expired timeout, and `/proc/self/status` 20 times a second | Longer polls, rounded timers and `statm`: an idle process fell from about 1.2% of a core to 0.5% |

The result messages alone were a wrong guess, or at best a part: the keepalives of 5 nodes on a machine
come to several thousand packets per second, at 115 µs each. Afterwards the flood on 1,000 nodes no
longer fed on itself. Overloaded more than twofold, it kept its coordinator and drained its backlog.
The restart was repeated on 256 nodes only, where it took 18 s.

Trials that misled:

- On a shared machine at a load average of 450 to 700, 400 and 1,000 processes only showed starvation.
- The first layout of 256 nodes put ids that are equal modulo 64 on one machine, so all 32 aggregators
  shared 8 cores. Those machines fell behind, their nodes were declared down over 50 times, and an overloaded
  flood closed 10 rounds in 70 s. With the ids rotated, control entries twice as far apart and
  twice the node timeout, no node was declared down. Lowering the priority of worker threads did not help.

## Two bursts

**Scattering left the burst on its old owners.** On 64 nodes, 3 million inserts into one range were
scattered over 64 shards before they were routed, yet one node grew by 176 MB and a round took 25 s.
The old replicas take every update until they retire, which is after the whole batch. A share above 60%
had been read as a table that has outgrown its placement. It now counts as a burst, and is striped, if
it is more than 24 nodes' share and the table is at least four times as large.

**The holders read the burst once per group.** On 1,000 nodes, a gateway stored 50 million inserts on its
50 preferred nodes, 148 MB each. A round then had 10 to 20 segments of 4 MB per holder, against a cache
of 15 MB, and 40 groups asked for each at different times. The holders read at their disk cap, and no
round closed for four minutes. Dropping the table did not end it at once, because the relays' queued
loads still ran. A batch now moves on to the next nodes whenever each preferred one has a segment.

## What limits 1,000 nodes

The coordinator used half a core, and the servers a quarter more CPU time per operation than on 64
nodes. But rounds took 16 s, against 2 s on 256 nodes. Among 250 machines with one core, the slowest had
a load average of 7 while nodes and gateways together used a third of all cores, and each machine relays for
four groups. Suspected as well: long rounds are large, and four of them exceed a holder's cache as the
burst did. Untried: hedge timeouts from the median instead of the mean, and choosing relays by their
measured speed.

## 1,000 nodes on one machine

With the holders spread, the whole scenario ran again on 32 cores: 30,000 records per node, 50 gateways
and 200 clients. The flood alone took 22 cores. For 140 s, result delays were mostly 3 to 5 s through a
hot range, pauses, a takeover and the loss of a host. Then the burst's upload ended. The coordinators
deposed each other every 15 s, 372 nodes were declared down at once, and that repeated with the CPU at
82% in user mode until the run was stopped. No profile was obtained, so the cause is open. A suspect:
every process applies the new table's placement, and then each of hundreds of state changes, with a scan
of all shards each, on a thirtieth of a core. Untried: an index from nodes to shards, and declaring no
node down while a large part of the cluster is silent.

## The runs of 0.2.0 with a quarter of a core per node

Each virtual machine had one AMD EPYC core, and ran 4 nodes of 256 MiB, a gateway and a client. The
three coordinators and etcd shared one more machine. The network was tunnelled in user space, on the
same core, and the cores' speeds differed by up to a factor of 2. Disks were capped at 8 MiB/s and
200 IOPS, and `--result-deadline` was 50 s. Routing groups had 8, 16 and 25 nodes, and 8 nodes had none.
Each size ran once, with this on every machine:

```sh
buftree bench flood --cluster GATEWAYS --table flood --records-per-node 1000000 --batch-size 50000 \
    --process-count MACHINES --process-index INDEX --rate $((3000 * NODES)) --result-delay-bound 60s \
    --drain-seconds 1 --warmup-seconds 20 --seconds 40 --json
```

The load runs as fast as it can. The flood has a fixed rate, which only 1,000 nodes did not keep.
The table is half of the nodes' memory, not the 8 times that the target asks for, so these runs
measure the protocol and not the disks. The build was `a063c01` with the changes of `a3fd0d1` and
`073e655`, and on 1,000 nodes also of `f9bf641`.

| Nodes | 8 | 64 | 256 | 1,000 |
| --- | --- | --- | --- | --- |
| Load, records/s per node | 15,325 | 9,071 | 7,548 | 2,921 |
| Flood, operations/s per node | 2,969 | 2,988 | 2,993 | 1,266 |
| Operations per server CPU-second | 51,788 | 45,016 | 40,171 | 36,565 |
| Acknowledgement p99, s | 0.41 | 1.24 | 1.64 | 8.92 |
| Result delay p99, s | 29 | 32 | 31 | 97 |
| Round p50, s | 0.08 | 0.25 | 2.00 | 16.00 |
| Round p99, s | 0.16 | 0.80 | 3.20 | 32.00 |
| Bytes sent per operation | 439 | 445 | 457 | 506 |
| Bytes written per operation | 599 | 424 | 374 | 605 |
| Connections per node | 26 | 81 | 167 | 992 |
| Active coordinator, cores | 0.09 | 0.15 | 0.19 | 0.48 |
| etcd writes per second | 5 | 19 | 10 | 5 |
| Peak memory of any process, MiB | 143 | 169 | 154 | 156 |

No run had a mismatch; the largest checked 412 million operations of 250 clients. The median machine
was 39% to 71% busy in samples on 256 and 1,000 nodes, and the busiest up to 98%. etcd's CPU time
was not recorded. With 17 million records per node, the `hdd` caps and 0.6 cores per node, earlier
builds loaded 65,000 records/s per node on 10 nodes, 27,000 on 260 and 16,000 on 1,000.

### Faults

| Nodes | Faults | Outcome |
|---|---|---|
| 64 | `--hot append`, and a node or gateway paused for 2 s in every 10 s | 100% of the flood's rate; p99 of 0.86 s to acknowledge and 31 s for results |
| 64 | A burst of 3 million into one range, a lost machine, and an export | 100% of the rate; p99 of 1.46 s and 62 s; 64 million rows exported; no mismatch |
| 256 | All processes killed and restarted, with 3,189 open batches | Every range was reachable after 18 s |
| 1,000 | `--hot append` and the pauses, at 1,000 operations/s per node | Result delays of 5 to 15 s for the 70 s until the burst below committed |
| 1,000 | Then a burst of 50 million into a new table, and a lost machine | Rounds stalled for over 4 minutes, and the run was stopped before its export |

**No burst or export has completed on 1,000 nodes.** That burst lay on only 50 holders; a large batch now
uses all of them. At `0f9cd98`, 1,000 nodes of 128 MiB on one machine with 32 cores served 200 clients at
100 operations/s per node, through `--hot append`, pauses of all three roles, and a lost host that was
repaired within a minute. When the same burst came to commit, the machine's CPU saturated, hundreds of
nodes were declared down repeatedly, and the run was stopped after three minutes.

## 1,000 nodes with half a core each, at `c85f683`

250 machines loaded 4 billion records in 235 s, and were then offered 20,000 operations/s per node.
No node was down at any sample. The expected limit was CPU time, and that
was wrong: one sampled machine was 60% idle, because it waited.

| Per node, in the overload; rates are up to 15% too high, since two samples 17 s apart counted as 15 | Median | 95th percentile | Highest four |
|---|---|---|---|
| Applied, MB/s | 1.4 | 2.0 | 3.9 to 4.2 |
| Queries received, MB/s | 0.26 | 1.3 | 11 to 18 |
| Share of the time waiting for the tree's credit | 0 | 0 | all of it |
| Cores | 0.09 | 0.12 | 0.18 to 0.24 |

- Four nodes waited for their trees all the time, and paced the rounds. Two of them had nearly three times the median's updates.
  Later, the three largest sweeps were twice the median. The likely cause, not confirmed, is that the flood's new records go to
  the last shard of each large merchant, whereas the placement is by stored bytes.
- The plain load caused 28 stripings, up to 232 stripes wide. In all, the coordinator started 1,542 moves, 855 moves of queries and 65
  scatterings, and 1,959 shards became about 3,900. Between 25 and 134 shards were being copied at every sample of the first 6 minutes.
- Four more stripings began in the flood. Apparently their copies raised the backlog's limit from 16 to 84 GiB, and the backlog followed.
  For over 5 minutes the oldest result did not complete, although the answered round advanced. By reading, a batch's queries for
  a migrating range wait for its copy, and then need a second pass. Results drained once the last migration had ended.
  A burst beside a hot range on 64 nodes showed a similar pause of about 2 minutes.
- Rounds took 10 s at the median, and still about 10 s while results were late and no backlog was left.
- At 12,000 per node the backlog stayed near 1 GiB. The export of that run
  had a long tail: 229 of 250 parts took about 3 minutes, and 7 were unfinished a minute later.

Not tried: delaying a striping while there is a backlog; letting queries read the old layout during a migration; placing by
the expected traffic as well as by bytes; and reproducing all this in `simulate_scale` with disk caps and the benchmark's keys.

## Overload and small batches on 16 nodes, before 0.3.0

One run each, with `benchmarks/scale-run`.

| Nodes | Offered per node | Added | Outcome, with p99 delays |
|---|---|---|---|
| 16 | 30,000 | | 29,950 completed; acknowledgements 0.49 s, results 101 s |
| 16 | 23,000 | `--small-batches flood` | The flood keeps its rate. Small batches: p50 0.16 s, p99 0.29 s, maximum 0.39 s |
| 16 | 37,500, then 20,000 | `--overload`, at a rate of 25,000 | 29,300 completed, with results 123 s after their acknowledgement. A bound later, acknowledgements 0.37 s and results 97 s |
