# A failed disk under a process that still runs

## The bugs

- **A hung disk.** The node kept reporting, so it was never down. Results waited until its tree's memory was full
  and it had then applied nothing for 5 node timeouts: 61 s in the reported case. It stayed `joining`, which is
  never repaired, so its shards stayed under-replicated and the log grew.
- **A disk that fails every read.** Each read error had a range copied again, onto the same disk, for ever.
- **A damaged block on the source of a repair.** A scan fails if any of its remaining range is damaged, so the whole
  shard was never copied. That backfill held the horizon, and the source started no other repair.

They escaped because the simulator's hangs and read errors always ended, and its final check came after that.
A block was never damaged on a second host before the first was repaired.

## Finding out

| Option | Verdict |
|---|---|
| A periodic write, sync and read | Takes requests from a capped disk, and misses one stuck request among working ones |
| Time in the disk scheduler | A background request may rightly wait for seconds under a cap |
| The age of the oldest system call | Kept. Samples are counted instead of time, so a stopped process does not take itself for hung |
| Consecutive read errors | One bad sector fails a dozen reads in a row while the cursor narrows it down |
| After damage, read back a new page | Kept. It also finds a disk that returns wrong bytes, and costs a healthy disk nothing |

## What follows

The node is declared down, and does not register until its disk works. Everything else existed: substitutes for
holders and relays, repeated queries, the repair, and the truncation of the log. `joining` would have needed
a second way into the repair, and would have left the node a holder and a relay.

The coordinator decides, not the node. If shared storage stalls, all nodes report it, and each would have
stepped down. A node that is up stays so unless each of its shards has a replica that is up, not silent and
has a working disk.

## A paused node

Under the default `--node-timeout` of 3 s, a paused node's queries move after 3 s. Moving them sooner was not tried:
loaded machines have such silences, and each move costs a sweep. With a longer timeout, results waited for all of
it. They now wait for 3 s, or for as long as results took before the pause, since repeating the queries takes about
that long. The node is then `joining`, so it keeps its registration and is not repaired.

## A damaged last copy

The node has the damaged keys marked in the directory, which makes them a shard of their own. A marked replica is no
source, so the rest is copied, and the backfill of the marked keys is suspended and holds no horizon. A restart
clears the marks, because a read error may pass.

The marked replica stays the query node. Making its keys unreachable was considered: it would refuse the
updates of those keys too, which the log keeps for the other replica's return. The log is retained until
then, or until the table is dropped.

## Before and after

With real processes, `test_node_with_a_hung_disk_is_replaced` times out at `8097e3e` with the node `joining` and its
shards under-replicated, and now passes. In the simulator, over 14 seeds, the slowest batch that read every key took 5.3 s
with a hung disk and 0.4 to 0.8 s with an unreadable one, against 2.9 to 3.4 s after a kill.

A first version let the down node go on applying rounds and copying. It refilled its disk for nothing, and in one
test two other nodes' rounds stalled for 10 s, for a reason that was not established. A down node now does neither.
