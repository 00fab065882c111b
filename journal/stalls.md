# Stalls: paused processes and slow disks

[The manual](../docs/internals/stalls-and-bursts.md) has the commands. All runs here had 8
nodes on one machine that other jobs overloaded (load average 40 to 270), and each ran once unless more are named.

## The defences off

Strict BSP has switches. Hedging was removed by a temporary patch: `SegmentWriter::GetHedgeTimeout`
returned `kStoreTimeout`, and `SliceFetcher::FetchParts` used `kFetchTimeout` as its hedge timeout.

Each defence has its own effect on a paused node. Hedging alone brought the acknowledgement p99 from
2.11 s to 0.78 s, and left rounds of over 2 s. The window alone changed neither, because a fetch from
the paused holder blocks both replicas. Only both together keep rounds under 1 s.

A wrong guess: that strict BSP would lose a fifth of the rate. At a fixed offered rate with slack it
catches up after each pause, and the failure shows in acknowledgements and rounds instead. The highest
sustainable rate under pauses was not searched.

## What missed with the defaults

Pauses of nodes, coordinators and etcd met the target at once. Pauses of a gateway did not.

| Change | Acknowledgement p99, max | Result delay p99 |
|---|---|---|
| No pause | 0.20 s, 0.22 s | 12.5 s |
| Gateway paused | 1.01 s, 1.22 s | 30.0 s |
| Result streams wait 5 s; a failed upload moves within its attempt | 0.96 s, 1.04 s | 14.1 s |

The result delay was the worse problem. A stream left its gateway after 750 ms, and its successor had
every open query evaluated again. With a sweep of 160 s and a pause every 20 s, no batch of that stream
would ever have completed. Results can wait, so streams now use the connection with the long timeout.

A failed upload used to start a new session attempt, which made all its successors upload again. A
counter commits at most once, so the same attempt can continue through another gateway.

The silence timeout was measured alone with batches of 10,000, to keep CPU time out of it. Over 12
pauses the worst acknowledgement was 0.76 s at 750 ms, and 0.57 s at 550 ms. Only the delay before the
ping was cut much; its timeout, which decides on false alarms, went from 450 to 400 ms.

With full batches on the overloaded machine, three runs still had a p99 of 1.00, 1.16 and 1.53 s.
Besides CPU time there is a suspect: gRPC sends a second ping within 1 s only if data has arrived since
the first, so a pause just after a ping is noticed after 1.4 s. Heartbeats during the whole upload would
close that gap, but clients take `pending` as a sign that the marker arrived.

The suspect was confirmed with a pyarrow client that had the C++ client's ping settings. It kept a
`DoPut` call open for 0.2 to 0.5 s, and then the gateway was stopped. A call header now asks for a
separate heartbeat message. An older gateway ignores the header, whereas it would refuse a new field.

| Ten trials each | From the pause to the error |
|---|---|
| Without heartbeats | 1.09 to 1.36 s |
| With one every 100 ms, which is less than the delay before a ping | 0.45 to 0.55 s |

The flood with full batches could not show the gain. At load averages of 93 to 129 the p99 was 0.87 and
1.62 s before and 1.19 s after, with a median of 0.3 to 0.5 s. With batches of 2,000, which are
acknowledged before a ping is due, it was 0.72 s before and 0.70 s after.

## Detecting a slow disk

| Signal | Problem |
|---|---|
| Lag in rounds, or late results | A hot node has them too, and they vanish once the node has shed its load |
| Utilization | The same |
| Bytes per busy second | Differs 30-fold with the request size on a healthy disk |
| Bytes and requests per busy second, both below a third of the median | Chosen. Larger requests raise one, smaller ones the other |

Only the last was built. Three effects needed care:

- Under a token bucket a light load takes no time, so the one node that reaches the cap looks slow.
  The meter charges at least the time that its own caps imply. Against a cap from outside, a node that
  moves twice the median's bytes is never marked.
- A pause during a request counts as busy time, so intervals above 1 s are dropped.
- The sums live in the node and decay with busy time. A node that has shed its load keeps its
  measurement, and a new coordinator gets it with the first report.

## Shedding

One node at a tenth of `hdd`, 400,000 operations/s offered:

| Version | Acknowledged | Acknowledgement p99 | Result delay p99 |
|---|---|---|---|
| No detection: `SlowDiskDetector::Update` returns at once; gateways already avoid the node | 73% | over 41 s | over 385 s |
| The balancer weighs nodes by capacity | 59% | 113 s | 224 s |
| Also: the node is `joining` while it delays results, and gateways avoid it | 100% | 0.53 s | 48 s |

The first version moved 90% of the data within 35 s and still failed. Queries that the node already
held stayed with it, every result waits for the slowest sweep, and its retiring replicas could not be
dropped before those were answered. Gateways also kept it at its write cap with segments: they level
written bytes, so the slow node was their first choice whenever it had nothing pending. The two
additions were measured only together.

The table was small. With 3.6 GB per node the move takes minutes, the node reaches the lag limit, and
commits wait for it. Not waiting would retain the log for ten times as long, since the node must still
apply each old round in full. Skipping the ranges that it has since lost would fix that.

## Pacing commits while results are late

[The host loss runs](host-loss.md) suggested a loop: late results hold the horizon, old versions pile
up, and sweeps get longer. Stopping commits would break the loop and the acknowledgements with it, so
commit `e8b07eb` paced updates to the stored bytes per result delay. A large table whose sweep is
simply longer than the deadline never reaches that rate.

Two scaled host losses, with 128 MiB nodes, 200,000 operations/s offered:

| Disk, records per node | Pacing | Acknowledged | Acknowledgement p99 | Result delay p99 |
|---|---|---|---|---|
| 8 MiB/s, 1M | off | 100% | 0.18 s | 62 s |
| | on | 100% | 0.97 s | 69 s |
| 5 MiB/s, 0.6M | off | 44% | 140 s | 211 s |
| | on | 38% | 149 s | 213 s |

Pacing gained nothing here. The first case is late but stable, and in the second the backlog limit
already closes the loop. The loop was not reproduced at this scale. The pacing was removed once the
tree slowed its own updates for late sweeps, which does the same job where the cause is. The runs of
the slow disk above still had it.

## Pauses and a slow disk before 0.2.0

The measurements are of builds shortly before `6b54410` and `d5df68a`, which precede 0.2.0. Each is from one run, whose results were checked without a mismatch. All processes
ran on one virtual machine with 32 cores, on which other jobs kept the load average between 60 and 270, so
delays are higher than on dedicated machines.

```sh
buftree bench flood --profile ssd --records-per-node 1000000 --result-delay-bound 25s \
    --rate 560000 --warmup-seconds 25 --seconds 60 --dir /dev/shm --pause node
```

| Paused | Rate acknowledged | Acknowledgement p99, s | Longest round, s | Result delay p99, s |
|---|---|---|---|---|
| Target | 90% | 1 | 1 | 25 |
| Nothing | 100% | 0.55 | 0.2 | 19 |
| Node, strict BSP without hedging | 100% | 2.11 | 2.5 | 24 |
| Node, strict BSP with hedging | 100% | 0.78 | 2.5 | 21 |
| Node, window without hedging | 99% | 2.26 | 2.5 | 27 |
| Node | 100% | 0.92 | 0.4 | 30 |
| Gateway | 100%, 100%, 99% | 1.00, 1.16, 1.53 | 0.2, 0.16, 0.32 | 20, 20, 22 |
| Active coordinator | 100% | 0.72 | 0.2 | 18 |
| etcd leader | 100% | 0.81 | 0.5 | 19 |
| Random, for 120 s | 100% | 0.54 | 0.8 | 19 |

Pauses of a gateway missed the target in all three runs, and in one at `3320e12` with 1.19 s: 550 ms
pass before the upload is repeated, and that took up to as long again on this machine. With `--nodes 4 --batch-size 10000 --rate 56000`
the p99 was 0.52 s. Round times are upper bounds of histogram buckets. The rate, 70,000 per node, is below
that of the standard run and leaves slack; the highest sustainable rate under pauses is not measured.

Here a blkio cgroup cut one of 8 nodes to 3.2 MiB/s and 20 requests/s, 10 s into the measurement:

```sh
buftree cluster start --dir DIR --nodes 8 --disk-bandwidth 32MiB --disk-iops 200 --result-deadline 20s
buftree bench flood --cluster DIR --result-delay-bound 25s --records-per-node 1000000 \
    --rate 400000 --warmup-seconds 30 --seconds 180
```

| | Rate acknowledged | Acknowledgement p99 | Result delay p50, p99 |
|---|---|---|---|
| Without detection | 73% | 42 s at the end, and rising | over 385 s; the run was stopped |
| With detection | 100% | 0.53 s | 21 s, 48 s |

The node was named within 15 s, and after 35 s it stored 25 MiB of its former 200.
