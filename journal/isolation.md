# One client or table must not stop or bloat the others

## The problem

`benchmarks/isolation.py` has four cases on two nodes with a table of 24 MiB. The huge result is one batch of 3,000
whole-table ranges, and the other client sends 200,000 lookups to another table. All processes shared
3 cores of a loaded machine, and the data was in memory. These are single runs, except for the fast reader.

| Case | Before | After |
|---|---|---|
| The huge result's client leaves, it is confirmed and its table dropped: the other's delay | 3.8 s | 0.9 s |
| Its reader stalls: spooled after 5 s | 7,694 MiB, and growing | 444 MiB |
| The same: the other's delay | over 15 s | 0.2 s |
| Its reader is fast: the other's delay | over 15 s, in 3 runs | 0.9 and 1.0 s |
| The same: the reader's rate, in alternating runs | 498 and 495 MiB/s | 456 and 473 MiB/s |
| One unconfirmed lookup in another table, and 25 overwrites: both trees, 90 s later | 1,234 MiB | 425 MiB, with the history of `export --at` |

The tests had several clients and tables, but no result much larger than its batch, no slow reader beyond
a few MiB, and no bound on bytes while something was pinned. The simulator now draws whole-table ranges, slow
readers and cancellations.

## A horizon per table

The control state has a common horizon, and lists the tables whose results or exports hold theirs lower.
Backfills, layout changes and the history of `export --at` stay in the common one: they are bounded by the
system, not by a client. A tree gets a step function over keys.

| Option in the tree | Verdict |
|---|---|
| A tree per table | Up to 1,000 memory buffers, manifests and sweeps |
| The merge looks up each key's horizon | A comparison per key in the hottest loop, and the scheduler would still see one range that is both mergeable and not |
| Every merge and reader uses the lowest horizon of its range, and leaf-parents end where the horizon changes. Chosen | The lowest is always safe, so the boundaries affect only space |

A boundary is made only where it helps stored keys. The flood's table is the lowest step when its results are
late, so its tree is unchanged. A held table of which the node stores nothing still needs a boundary, because
its empty range would lower the minimum.

Three places cannot use the minimum. A scan fails by the *highest* horizon of its range, so that a released export
is never wrong. A backfill omits versions by its table's horizon. And generations expire key by key: an older one
that spans two tables would otherwise outlast a later one of the second table, whose slices its view needs.

The horizon per table alone gave 48 MiB with `--history-retention 10s`, and still 1,234 MiB with the default.
The history kept the last 128 MiB of updates, and leaves were merged again only once the horizon had passed their
*last* obsolete version. They are now also merged if an interpolation between the stamp of their last merge and
that version says that half of them would go. The threshold keeps this rule out of the flood, whose leaves have
few obsolete versions.

## Cancellation

Queries wait in compressed runs of all streams, so the sweep filters them as it reads them, and checks its
active ranges between chunks of results. Without a filter that is one null check per query. Cancelled lookups
still cost the reads of one cycle.

A node learns of an ended stream from the fence of its id. For a closed result, the control state lists the batch's
stamps until its rounds are delivered. The list has 256 intervals; a batch that drops out of it is answered,
within its stream's share. A normal confirmation follows the completion, and adds nothing.

## The spool quota and the share of the sweep

| Option | Verdict |
|---|---|
| Drop the rows at the quota, and route the queries again | A result above the quota never completes |
| Block the sweep | That stops every other stream |
| Keep a stream's queries in runs of their own in the tree | When they resume, their old round holds the answered round back again. Each stream also needs a cursor |
| Take the queries out of the tree, each with the key that it has reached, and add them later under the next round. Chosen | No row is dropped or computed twice. The stream floor, which late rows already use, keeps their batches incomplete |

The same step serves both limits. The share is set so that the flood never meets it: each query may return
16 KiB, and only beyond that is a stream compared with the others. A flood of 7.6 million operations had no
suspension. Bytes alone would let a reader of 2 MB/s, which is too fast to be spooled, hold the sweep for 32 s
per share, so the time for which the sweep waits is limited too.

Wrong first guesses, each found by a test or by the benchmark:

- A stream was suspended only if it held back an applied round. But its queries can fill the query buffer
  before their own round is applied, which then waits for the whole result.
- The credit was per stored query. A range is cut into a piece per shard, which multiplied it by 12.
- With a check every 100 ms, the fast reader got 258 MiB/s in one run, against 556. The interval is now
  10 ms while a stream waits only for the sweep.

## Missing rows after suspension and damage

Seed 71001568 completed a batch before 167 rows of three ranges had arrived. The ranges had been resumed under a later
round, and were then blocked by a damaged block. Blocked queries do not count for the answered round, so the throttle
cleared `resumed_round`, and kept the stream's floor only while the tree listed them as blocked. Once the damaged
keys were dropped, a pass took the ranges to read the keys beyond them, and nothing held their original round.
The throttle now keeps `resumed_round` for as long as the floor.

The wrong assumption was that the answered round never decreases. The outbox shared it: it reports the floor of a
queue's first chunk, although rows of unblocked queries have a lower one. It now lowers the earlier chunks' floors.
That case was found by reading; no test reproduces it.

Suspension and blocked queries were tested separately, and the fault needs both for the same query. A test of
a whole cluster, with a slow reader and a damaged page at 24 different times, did not reproduce it.
`StreamThrottleTest.ResumedRangeThatMeetsDamageHoldsItsRoundUntilItsLastRow` drives one node through these steps.

## A paused reader and a full holder

In 2 of 30 seeds, a test with a paused node found all other nodes waiting 5 s for a round. A holder's memory was
full of the paused node's slices. The first guess was the 5 s minimum of an open round, and more memory in the
test hid it. But lowering that minimum for a reader whose keys have other replicas changed nothing: the timeout
was 15 s, because the reader's "round time" had been measured across 10 s in which the cluster was idle.
An interval now raises the round time only if the next round was already planned at its start. With both changes
and the test's original memory, 60 of 60 seeds pass. The effect on an overloaded large cluster was not measured.

## What is left

- A stream's floor is one round. While a huge result is suspended, later batches of the *same* stream wait too.
- Lookups are within their credit, so a very large batch of them delays others in proportion to its size,
  and by the speed of its reader unless that is slow enough to be spooled.
- Suspended queries are in the spool too, outside the quota. They are bounded by their batch.
- A table's unsettled layout change keeps every table's merges from passing the horizon.
