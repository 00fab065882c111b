# Disk shares across a takeover

## Problem

Disk admission adds each node's part of the committed batches until the node has flushed them. Only the active coordinator knew those parts. Forgetting them lets a
skewed load fill a disk. Charging all of them to every node overstates by half the number of nodes, and [stalled inserts](bugs/takeover-stalls-inserts.md).

## Options

Only the last was built. The figures are calculated.

| Option | Result |
|---|---|
| Assume even shares | Brings back the full disk under a skewed load |
| Nodes report the bytes that they have applied and not flushed | Exact for those, but the backlog stays unknown. A node may trail by 16 rounds of 4 MiB per node, which is 1 GiB on 16 nodes, and grows with the cluster |
| Standbys get the shares with the replies to their reports | Misses the batches of the last second, a burst among them, and everything after a restart of all coordinators |
| Each batch's record has its shares | Up to one number per node in every open batch, in a state that limits large clusters already |
| One record of the totals, replaced by each entry that changes them. Chosen | About 7 KB per entry on 1,000 nodes, and as much in the state. Views omit it |

## Details

- The record names the cluster's `committed_bytes`. A new coordinator releases a node's total when that node has flushed up to there. The total is thus too high
  for at most one more flush, by the part that the node flushes earlier.
- No record is written while all updates that are not durable fit on any one disk. A new coordinator charges the bytes after the last record to every node, which
  then delays nothing. That also covers the log of an earlier release, whose first start can still wait for one flush.
