# Spreading hot ranges

## Problem

With 30% of each batch on one merchant, two of 8 nodes take 1.9 times their share of the updates, and
one takes 3 times its share of the queries. On 1,000 nodes, plain Zipf traffic gives the largest
merchant 70 nodes' share. Levelling by stored bytes notices neither.

## How a stripe is stored

| Option | Finding |
|---|---|
| Several replica sets per shard, and a hash predicate wherever a key range is used | Backfill, damage repair, dropping, size estimates and query repeats all take key ranges. Each would need the predicate |
| **A key prefix per stripe** | All of those work unchanged. Costs 6 bytes per key in transit, one pass in the holder, and a merge in exports |

## How the old records get there

| Option | Finding |
|---|---|
| Backfill with a filter | Each of k stripes scans the whole interval, on each of its replicas. The old owners keep the traffic until it ends |
| Leave them, and ask both owners | Lookups stay on the hot node, and results would need versions and tombstones |
| Freeze the old owners, with replicas that import | A stripe's only copies of new updates are then on replicas that are not complete. Repairing one needs a third kind of replica |
| **Commit the snapshot to the log with stamp 0** | One read. Replication, relays, backpressure and replay come with the rounds. Costs a write to the log, and queries wait for it |

Tying the layout to the batch, not to the round, made the copy a snapshot. Older queries read the old
keys, so no history and no tombstone is copied.

Two orderings can revive a deleted record. Both were found on paper. A node may purge a tombstone
before it applies the copy that the tombstone hides. And a backfill that began before the last copy
gets that copy from a round, but the tombstone from a source that may have purged both. The first
holds the node's own horizon, the second the cluster's.

The simulator found one more, in 2 of 4,400 seeds: with only `replication_factor` hosts, losing one
leaves a copy without holders, so exports waited although they need no write. Committing it with one
holder was rejected, since losing that disk would block a round for good. Layouts now change only with
a host to spare.

## What is hashed

Hashing whole keys sends each range query to every stripe. At 1,000 stripes, 30% hot and 1% ranges
that is 3 queries per operation, against 0.4 in all before. Hashing the first n bits keeps a range of
100 rows on one or two stripes. Whole bytes are too coarse: they give chunks of 65 or 16,700 rows on
the benchmark's timestamps. The fan-out figure is calculated; whole-key hashing was not run.

## Detection

Samples at fixed ranks were the first mistake: every segment of a steady workload gives the same 32
keys. The phase is now taken from the segment's checksum.

A cumulative sum per node replaced a window. One threshold then gives a reaction within a batch for a
large overload, and within minutes for 15%. A batch counts as one step, so a sorted burst over the
whole table does not look like a hot spot that visits each node.

The first cold threshold, a sixteenth of a node's share, never unstriped some ranges: their few
ordinary neighbours gave more than that. It is a quarter now, half of the hot threshold.

## Striping against scattering

8 nodes on one 8-core virtual machine, `hdd`, 8M records per node, 1% ranges, 1.2M operations/s
offered, which is more than it sustains. One run each, before the tree throttled updates. Thousands
of operations per second:

| Hot range | Policy | Acknowledged | Completed |
|---|---|---|---|
| none | | 1,188, 1,197 | 933, 948 |
| append | none | 931 | 592 |
| append | scatter | 612 | 646 |
| append | **stripe** | 1,082 | 892 |
| fixed | none | 883 | 831 |
| fixed | **scatter** | 1,197 | 1,138 |
| fixed | stripe | 1,122 | 729 |
| moving | **scatter** | 1,199 | 1,039 |
| moving | stripe | 683 | 853 |
| reads | stripe | 1,199 | 1,245 |

Scattering cannot follow appends, and its moves add load. Striping loses on old data because queries
wait for the copy. So the default stripes what moves and scatters what does not. Above 6 nodes' share
it stripes anyway, because scattering copies while the old owners still take the traffic. That limit is
a guess.

## Measuring it

Two methods failed. The rate search gave 456,000 and 718,000 for the same workload, since result delay
answers a change of rate a minute late. Offering far too much stopped working once late results
throttled updates: 1.3M offered completed only 0.87M without a hot range, and 0.61 to 1.0M with one,
whatever the policy. [The runs below](#a-fixed-rate-on-8-nodes) use a fixed rate.

## A fixed rate on 8 nodes

Eight nodes shared one virtual machine with 8 cores, with a build shortly before `ebb091d`, which precedes 0.2.0. Without a hot range they
sustained 1,000,000 operations/s, so the target is the 900,000 offered here. Each ran once.

```sh
buftree bench flood --records-per-node 8000000 --result-delay-bound 80s --warmup-seconds 80 \
    --seconds 240 --drain-seconds 30 --rate 900000 --hot append
```

| `--hot` | Acknowledged per second | Acknowledgement p99 | Result delay p99 (bound 80 s) |
|---|---|---|---|
| `append`, with `--hot-range-policy=none` | 504,000 | | |
| `append` | 900,000 | 0.41 s | 78 s |
| `fixed` | 900,000 | 0.18 s | 74 s |
| `reads` | 900,000 | 0.49 s | 83 s |
| `moving`, at `9a0c649` on a busy 32-core machine | 900,000 | 1.02 s | 83 s |

`key` was not sustained at
300,000 operations/s; see [the journal](hot-range-followups.md).
