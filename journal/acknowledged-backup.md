# Acknowledging a batch only once the control backup has it

A first version was committed and removed again before 0.9.0, because of [an unexplained delay](#the-delay-of-24-s). It returned in 0.10.0, with the last two rows of the table below.

## The problem

A commit wrote only to etcd, and the [control backup](control-recovery.md) followed within a second. A recovery dropped the acknowledged batches of that second, and a copy of etcd from
between an upload and its commit left no trace. [A prototype](undetectable-rollbacks.md#the-last-second) had closed that, but was incomplete.

## The design

The coordinator holds its reply until R holders on different hosts have synced the latest entry that changed the tables. R is the replication factor.

| Question | Choice | Reason |
|---|---|---|
| What the reply waits for | The holders' answers | The prototype waited for the mark, which takes a second entry: 200 ms on 1,000 nodes. The mark now rides on the next entry unless a checkpoint waits |
| Which replies | Commits, changes of tables, sessions, snapshots, exports, "already saved", and the lookup with which a subscription begins | A gateway tells a client of a batch only after one of them. They wait for the latest change, not for their own entry, so a read of an idle cluster waits for no disk |
| One slow holder | R + 1 hosts are written. Without a spare host, two nodes of each | No timeout or hedge is needed |
| Snapshots | Sent in parts, between which the stored backup is extended | All holders replace their backup at once, which would stop every acknowledgement for that long |
| When a holder answers | Once its view has the entry too | Otherwise it could fence the term of a restored log although its backup is newer. Holders are therefore chosen from different routing groups |
| How often | At once, but for at most a quarter of a holder's time, or every 50 ms | Without that, 80 batches/s raised the mean writes of 4 nodes from 100 to 136 per second, of 200. The limit's own gain is within the noise: at 160 batches/s, 200 and 184 without it, and 163 and 195 with it |
| A takeover | The new term extends the stored backups while it sends its snapshot | The first version sent the whole snapshot before its first acknowledgement, at one round trip and one write per 512 KiB. A duplicate is now recognized by its position, because two terms may write at one offset |
| A failed call | The node is tried again if fewer than R other hosts are left, and counts until it has failed for a node timeout | The first version excluded it for 30 s. Two reset connections on three hosts then left every batch of that time with one backup |

The mark now names its last batch; no other stored format changes. With fewer than R usable hosts, the remaining ones suffice, as for checkpoints, or [none](bugs/recovery-drops-last-second.md#with-all-disks-full-exports-and-changes-of-tables-hung); exports would stop otherwise. Updates [are the exception](bugs/updates-acknowledged-with-fewer-backups.md).

## Costs

The baseline is 0.8.0. All figures are the acknowledgements' p99 in seconds, unless they say otherwise.

`simulate_scale --phases flood,pauses`, with seeds 1 to 3 and before the limit on the writes; 1,000 nodes with that limit, one seed and `--seconds 3`:

| `--nodes`, `--rate`, `--disk-bandwidth` | Phase | Before | After |
|---|---|---|---|
| 8, 20000, 64MiB | flood | 0.07, 0.08, 0.08 | 0.09, 0.07, 0.08 |
| | paused coordinator | 0.58, 0.59, 0.55 | 0.59, 0.60, 0.57 |
| 64, 5000, 64MiB | flood | 0.11, 0.11, 0.11 | 0.11, 0.11, 0.11 |
| | paused coordinator | 0.49, 0.52, 0.50 | 0.53, 0.52, 0.53 |
| 8, 20000, 4MiB, which is saturated and has no priorities | flood | 1.13, 1.23, 1.30 | 1.50, 1.96, 1.40 |
| 1000, 5000, 32MiB | flood | 0.55 | 0.57 |
| | paused node | 0.38 | 0.57 |
| | paused coordinator | not measured | 1.34 |

`bench flood --nodes 4` ran on 12 cores that builds and tests shared, at a load average of 80 to 185. Alternating runs were useless: the baseline alone gave 0.04 and 0.79 at 160 batches/s,
and the new build 0.11 and 1.86. At 160,000 operations/s per node they gave 0.53 and 0.58, against 1.57. The two builds therefore ran at the same time:

| Options | Before | After |
|---|---|---|
| `--profile hdd --node-argument=--disk-bandwidth=8MiB --memory 64MiB --records-per-node 500000 --batch-size 25000 --rate 140000` | 0.158, 0.108 | 0.174, 0.124 |
| `--profile hdd --memory 128MiB --records-per-node 2000000 --rate 640000`, short of CPU time | 14.2 | 20.4 |
| `--profile hdd --records-per-node 100000 --batch-size 200 --rate 32000` | 0.10, 0.34, 0.06 | 0.12, 0.32, 0.09 |
| Its write requests per node and second | 153, 145, 161 | 179, 158, 190 |
| `--profile none --records-per-node 100000 --batch-size 1000 --rate 20000`, on a disk; the median | 0.021 | 0.027 |

## The delay of 2.4 s

After the second pair with batches of 200, the new build's acknowledgements stayed at 2.4 s for a minute, against 0.25 s. The first guesses were a queue on the holders' disks, and repeated snapshots.

The queue was in the client. `bench flood` keeps 32 batches in flight, and measures from the time at which a batch was due. At 160 batches/s, that window suffices only while a batch takes under 200 ms. A slightly longer time,
on cores without spare time, builds a queue that then shrinks only by the small remaining margin. These three runs of 40 s shared their cores with each other and with builds, at a load average of 400 to 560:

| Build | Batches in flight | Acknowledged operations/s, of 32,000 | Window divided by rate | p99 | Longest gap between acknowledgements |
|---|---|---|---|---|---|
| 0.9.0 | 32 | 26,130 | 245 ms | 9.9 s | 0.24 s |
| First version | 32 | 20,530 | 312 ms | 20.0 s | 0.38 s |
| First version, `--clients 32` | 128 | 30,195 | 848 ms | 5.3 s | 0.42 s |

Another pair, at a load average of 200 to 400, had a p99 of 8.3 s with 0.9.0 and 4.6 s with the first version. So the delay needs no wait for the backup, and no acknowledgement stalls. But that wait is a third sync
in series, and a client with a fixed window of small batches gets a lower rate by it: 21% lower in the table.

## Tests

`AcknowledgedBackupTest` and `FaultyBackupHolderTest`. `RandomControlLossTest` requires every acknowledged batch, where it allowed a loss of 2 s. `UnfencedTermTest` constructs its faults, because its seeds
no longer reached the operator.
