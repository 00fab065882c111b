# Levelling delayed the striping that five tests waited for

`test_update_reaches_records_that_are_being_copied_into_stripes` failed once at a load average of 180:
after 60 batches of 50,000 rows in key order, no range was striped. No data was lost or wrong.

## Cause

The appends go to the table's last shard. On 4 nodes with 2 replicas, its nodes get at most twice their share, so
the range is not severe, and is striped only when that shard has given one node 102 MiB.

Meanwhile the balancer levels the stored bytes. It exempts only nodes with more than 4 times their share of the traffic,
which takes more than 8 nodes. Its moves split the last shard and change its replicas. Samples are
attributed to the present shards, so the count of the last shard then restarts. Moves are planned by time and striping by
bytes, so a slower client sees more moves per batch. The splits are inferred from the code; the effect of the moves is measured.

## Reproduction

The test's loop, with a sleep of 0 to 0.5 s after each batch, on a shared machine:

| Options | Runs | Batches until `hot_ranges` is nonempty | Moves |
|---|---|---|---|
| Default | 9 | 26, 47, 49, 50, 52, 53, 54, 56, and once not within 60 | 12 to 64 |
| `--min-move-bytes=1GiB` | 12, of which 9 shared two cores | 18 to 28 | 0 |

## Options

| Option | Verdict |
|---|---|
| Disable levelling in the tests | Done first, which left the delay in the product. The five tests have levelling again |
| Exempt nodes from levelling at a lower multiple of their share | Changes the balancing of every small cluster, and does not cover drains or moves by traffic |
| Give the target of a move the excess of its source | The coordinator cannot tell at that time which part of a split shard will get the traffic |
| **Count each hot shard by its keys** | Chosen: `ShardCounts` |

## Fix

Three things restarted: the node's excess at a move, the attribution of old samples at a split, and the size limit of the copy, which follows the excess.
A shard's count now supplies all three, and reports an overload by itself when it reaches the 102 MiB. Every part of a split shard inherits the count, but is
hot only by the samples since the split, so the part that gets no more appends is not striped.

- **Test.** `TrafficCountTest.MovesOfTheLastShardDoNotDelayItsStriping`: with a move, a split or both before every third batch, the striping is at most one batch later.
- **Cost.** At most 16 map lookups per batch. A range is spread at 102 MiB, and no longer at the next doubling of the node's excess.
