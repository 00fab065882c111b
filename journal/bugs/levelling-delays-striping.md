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
| **Disable levelling in the tests** | Chosen: `STRIPING_OPTIONS`, in the five tests with this loop. Their limits and assertions are unchanged |
| Exempt nodes from levelling at a lower multiple of their share | Changes the balancing of every small cluster, and needs measurements of its own |
| Raise the tests' limit | The number of batches would still depend on timing |

The delay remains in the product, and is listed under [Limits](../../docs/internals/hot-ranges.md#limits).
