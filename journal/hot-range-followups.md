# Hot ranges: exports, one hot key, and the limit on updates

All runs had 8 nodes on one machine with 32 cores and a load average of 90 to 240, and ran once. Times
are therefore rough. "Before" is `faaa3f7`.

## Concurrent exports of striped ranges

A merge of stripes takes one chunk from a node and then waits for the others. A node had two scan
readers, and took one from an idle scan only after 2 s. With three merges or more, each held readers
that another one waited for.

| Option | Verdict |
|---|---|
| Release a reader after every chunk | Not tried: it discards the read-ahead, which a throttled disk pays for again |
| Divide the scans' memory among more readers while each run keeps reads of two seeks | Taken. Merged data has few runs, so nobody waits |
| Take an idle reader after as long as its first read took | Taken. The wait follows the disk's speed, and is the cost of replacing the reader |
| Count the range server's cursors in bytes, with smaller chunks for stripes, and evict by the read time | Taken: 32 cursors instead of 8. Its own gain was not measured |
| Raise the gateway's memory for merges | Not needed: a refused merge holds nothing on the nodes |

One million rows with five striped ranges, 64 MiB per process, no disk caps:

| Export threads | Before | After |
|---|---|---|
| 1 | 6.3 s | 5.9 s |
| 4 | 3.0 s | 4.6 s |
| 16 | 34.4 s | 2.8 s |

With 256 MiB and caps of 32 MiB/s and 200 requests/s, the stall did not occur. The time is no worse,
but concurrent exports read more, presumably read-ahead that is discarded with a reader:

| Export threads | Before | After |
|---|---|---|
| 1 | 6.2 s, 218 MB | 5.2 s, 218 MB |
| 4 | 5.4 s, 222 MB | 2.9 s, 247 MB |
| 16 | 2.7 s, 220 MB | 2.5 s, 284 MB |

## One hot key

All ranges over the hot key start just below it, so the join activated them at the key's first
version. Its memory holds about 14,000. It deferred the rest unchanged, so a cycle answered 14,000
ranges however many had arrived, and the oldest held back the horizon.

Now an excess range restarts at the key itself, meets its own version in the next pass as a lookup
does, and ends in a third. Those passes follow at once. In the tree's test, 5,000 such ranges read 151 MB
before and 9 MB after.

`--hot key`, `hdd`, 1 million records per node, 300,000 operations/s, a bound of 100 s, 180 s measured:

| | Before | After |
|---|---|---|
| Result delay, p50 and p99 | 65 s, 135 s | 66 s, 85 s |
| Read and written per operation | 305 B, 225 B | 278 B, 229 B |

Neither run counted as sustained: the delay and the buffers were still growing. The collapse that
prompted this, with 4 KB read per operation at 8 million records per node, was not run again.

Wrong guesses: no step was quadratic in the versions, and the bytes written show no repeated merges.
At 200,000 operations/s and a bound of 40 s the fault does not appear, because a cycle then has
about as many ranges as fit.

A longer run at `a89de9c`, with 200 s of warm-up and 300 s measured at a load average near 160, was not
sustained either: 277,000 of 300,000 operations/s completed, the delay rose from 49 to 67 s, and
acknowledgements had a p99 of 1.97 s.

The gateway now combines a key's updates within a segment, which may not cross a query of the key. This
workload has a lookup after every one or two writes, so by calculation that removes only a third of its updates; it
was not run again. Removing the rest means answering those lookups from the batch itself, which result streams
cannot express. Without such queries a segment keeps one version: 3 of 96 remain in `hot_keys_test.cc`, which has two reads.
Hot keys are found after the sort by comparing every eighth key, so a segment without one pays an eighth of a pass.

## The limit on updates

`--hot moving`, `hdd`, 8 million records per node, 900,000 operations/s, a bound of 80 s. From about
240 s on, one node applied 16, 15, 14, 13 and then 12 MB/s while the others applied 18. Its reads were
at 28% to 100% of the cap, its writes near 20%, and its merge debt near 50%, which leaves the limit on
updates as the cause. The backlog filled, and the cluster fell to between 30% and 85% of the rate.

The limit was 0.75 updates per leaf entry and *expected result delay*. That delay includes the time
that a query spent in the log, which the limit itself lengthens. It also sums the durations of passes
that run at once, so it is up to twice too high as soon as the sweep is behind. The limit now uses the
elapsed time of a cycle if that is shorter.

| Same seed, 240 s measured | Before | After |
|---|---|---|
| Operations/s | 882,917, and falling at the end | 900,000, sustained |
| Backlog at the end | 262 MiB, full | 7 MiB |
| Acknowledgement, p99 | 5.35 s | 1.02 s |
| Result delay, p99 | 147 s | 83 s |

The run after the change still missed both bounds narrowly, at a load average of 150 to 210. An
earlier attempt, at a load average of 235, filled its backlog and had no result after 161 s; it was
stopped. The loss of a host under a flood was not run again.

Wrong guess: late scattering. Each of the three hot ranges that the load had not already spread was
scattered when its turn came, and no shard was moving when the node fell behind.

## A fixed range that spans two shards

A fixed range of old records had been reported at 0.66 to 0.70 of the rate, and [not reproduced](levelling.md#hot-ranges-with-other-data)
with rounds of 1 MiB, which also lower the thresholds. With the default rounds it appears. One run each, on 3 shared cores:

```sh
python -m benchmarks.hot_range_submit --records 500000 --payload-bytes 1000 --idle-seconds 10 --seconds 90 \
    --nodes 8 --memory 128MiB --disk-bandwidth 16MiB --disk-iops 200 --range-fraction FRACTION
```

| Hot range | Records/s | Of the rate without it | Worst 15 s, against the same interval | Response |
|---|---|---|---|---|
| none | 27,333 | | | |
| fixed, 0.5% of the table | 21,444 | 0.78 | 0.33 | Moves only |
| fixed, 5% | 23,889 | 0.87 | 0.72 | Moves only |
| appending | 28,111 | 1.03 | 0.85 | Striped |

A further run of the 0.5% range logged each overload. Two nodes were at 1.2 to 1.4 times their share, which fits a range that lies in
two shards and would give about 0.7 of the rate. That is below the level of a severe overload, so no range was looked for. Their excess
was last reported at 32 and 38 MiB, and in 60 s never reached the 64 MiB from which traffic moves shards. Only the levelling of stored
bytes acted.

By reading, `TrafficMonitor::AddWeight` subtracts both the tolerated share of a batch and the idle allowance of 1 MiB/s for the time
since the previous one. At 5 MB/s per node, that tolerates 1.3 times the share instead of 1.1. This is not fixed. To try: subtract the
larger of the two, and scatter adjacent shards that are hot together.
