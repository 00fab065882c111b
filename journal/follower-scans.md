# No scans in followers

## The problem

Every node and gateway applies every control entry. Several transitions and timers visited all shards, all
batches or all gateways, so a process paid more as the cluster grew, at a fixed rate per node. On 1,000 real
nodes, the search for missing segments alone took 6% of a node's CPU time while nothing was missing. In the
[cost model](scale-model.md), a follower of 256 nodes visited 4,400 to 18,500 shards per entry while shards moved.

Each retained round also kept a directory version: 16 bytes per shard, and a copy of every range set that
had changed. With 25,000 shards and a node down, so that rounds were retained, nodes with `--memory 256MiB`
grew to 1.8 GiB. Snapshots listed every shard of every version too.

It escaped the tests because simulated processes took no time, and no test had both many shards and many
retained versions.

## What changed

| Change | Before | Now |
|---|---|---|
| Shards lie in shared chunks of up to 128 | A version copies S pointers: 400 KB at 25,000 shards (calculated) | The chunk list and the edited chunks: under 12 KiB there (`DirectoryTest`) |
| Each chunk indexes its replicas by node, and keeps its lowest backfill start | A scan of S for a state change, a registration, a retired replica, an adopted directory, a new range set, and the horizon after any edit | One binary search per chunk, and the shards that are returned |
| Edits update the unreachable ranges | A scan of S after any edit | Nothing unless the edit changes them |
| Only the newest version and 7 recently used ones keep range sets | Unbounded. A set that was first asked of a round's version was built again in every later one | A new version inherits all sets that were ever asked for |
| Snapshots store versions as deltas | About 3 bytes per shard and version (calculated) | Under 60 bytes for a version with one changed shard (`DirectoryTest`) |
| A holder searches each batch once | All batches, twice a second | New batches, and its list of damaged segments; all only after its holder assignments change |
| Gateways are indexed by incarnation, and tables by id | A pass over all gateways per request id, and per result stream and entry | A hash lookup |
| Open batches are scanned when a node leaves | Also when one registers or comes up | |
| Removing retired replicas edits only their shards; shards are compared by field | Copied and reflectively compared every shard of the node | |

## Gains

`simulate_scale --nodes N --phases load,flood,restart --seconds 5`, on the commits that add the cost model and the
chunks. Each column responds to one change: shards to the directory, segments to the holder. Per follower and entry:

| Nodes | Phase | Moves | Scanned shards | Scanned segments | Modelled cores per node |
|---|---|---|---|---|---|
| 16 | load | 70, 48 | 184 to 18 | 7.8 to 0.6 | 0.155 to 0.146 |
| 16 | flood | 0, 0 | 10 to 2.8 | 14 to 0.2 | 0.021 to 0.021 |
| 16 | restart | 2, 2 | 81 to 12 | 13 to 0.2 | 0.031 to 0.024 |
| 64 | load | 174, 168 | 1,043 to 43 | 35 to 2.4 | 0.169 to 0.164 |
| 64 | flood | 0, 0 | 26 to 1.8 | 39 to 0.5 | 0.028 to 0.027 |
| 64 | restart | 13, 14 | 150 to 6.5 | 36 to 0.5 | 0.030 to 0.029 |
| 256 | load | 60, 91 | 4,356 to 100 | 438 to 24 | 0.165 to 0.157 |
| 256 | flood warm-up | 214, 218 | 18,521 to 442 | 374 to 5.6 | 0.068 to 0.044 |
| 256 | flood | 15, 4 | 1,912 to 22 | 421 to 6.4 | 0.037 to 0.033 |
| 256 | restart | 15, 22 | 1,870 to 34 | 418 to 6.5 | 0.038 to 0.034 |
| 1,000 | flood | 0, 0 | 4,424 to 150 | 610 to 58 | 0.051 to 0.047 |

The run of 1,000 nodes had `--phases flood`. The simulator's own peak memory fell from 4.8 to 3.3 GB on 256 nodes and from
7.8 to 6.0 GB on 1,000, and its CPU time by 26% and 27% (one run each, on a loaded machine).

The other changes have no figure of their own. What remains of the scanned segments is one visit per new segment,
which applying its commit costs anyway. That still grows with the cluster, as do the commands per entry, until
batch records leave the nodes.

**The modelled load did not get faster**: 32,200 and 31,300 inserts/s per node on 256 nodes. Its fullest node paces it,
and scans were 5% of a node's modelled time there. They were a third in the flood's warm-up, while shards moved.

Old and new code were also compared on 67,989 entries from 40 fault scenarios. A hash over the outcomes, the cluster
record and all shards after every entry, and over the rest of the state after every 16th, was equal. That was
before the last change to the scan of open batches, which applies only to entries of version 3.

## Options that were rejected

| Option | Why not |
|---|---|
| A range set per node, kept by edits | Two ranges per shard in every process, and each retained version keeps its copy of the changed sets: the same memory fault |
| A list of shard pointers per node | Smaller, but a version still keeps 48 KB per changed node when a node has 6,000 shards |
| Scanning only the backfilling shards for the horizon | A prototype gained nothing, because there are hundreds during a load |
| Range sets cached by a revision number per node, and built again on a change | Each completed backfill would rebuild thousands of ranges on a small cluster with many shards |
| Searching for missing segments only after the holder assignments change | Misses a segment that is damaged or lost between its store and its commit |
| Caching group members and addresses in the control state | Together 1.1% of a 256-node run's samples after one lookup replaced one per member. Not worth an index that every state change must keep |

## What is left

In a profile of a 256-node flood with moves, applying entries had 18% of the simulator's samples, half of it in
directory edits. A third of that copies the range sets of the changed groups, which grow as the square root of the
cluster. A search still visits one index per chunk, about S/90.
