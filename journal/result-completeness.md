# Knowing that a result is complete

## Problem

A miss has no row, so the absence of rows proves nothing. A batch's queries are answered by every
node, piecemeal, over a whole sweep cycle, and some 2,000 batches are open at once on 8 nodes.

## Options

**Interval markers per batch.** Each chunk says "this key interval is answered for this batch", and the
gateway keeps the covered intervals. Rows reach the client exactly once, and a retry asks only for
what is missing. But at 1,000 nodes a gateway has about 375 open batches, each with about 8,000
interval ends of 60 bytes: 180 MB of a 256 MiB process. Every node also sends every gateway a marker
for every sweep step.

**Restart the batch's result on any failure.** Simple, and exactly once. A host loss would recompute
all of every open result, and double their delay.

**One watermark per node.** A node reports the round through which it has answered everything, and a
lower floor for any stream whose rows it has not delivered yet. The coordinator logs the minimum. The
state per batch is one round number. When a node fails, the entry that records it also marks the
node's ranges as pending again in every open subscription, so no report can complete them too early.

## Decision

The watermark. It makes delivery at least once, and the client drops repeats. That is free, because
the client sorts the rows anyway and a repeated row is identical.

Its weakness is coupling: a one-key lookup waits for the slowest node's sweep. In a flood every batch
touches every node anyway, and on an idle cluster every node is current.

Queries are routed when a stream subscribes, not at the commit. That costs one more log entry of
latency, but fetching again through another gateway becomes the same code as fetching the first time,
and results that nobody asks for are never computed.

## Evidence for a round

The watermark said only that no query of a round was still *waiting* on any node that was up. A query that no node had taken, or that a node had
dropped, was not waiting either. Exactness rested on a rule that nothing checked: every transition that makes a node skip a query also repeats it. Four
broke it: [an interrupted pass](bugs/interrupted-pass-skips-unreachable-range.md), [an empty table's move](bugs/empty-table-move-drops-aggregates.md),
[a retiring query node](bugs/retiring-query-node-removed.md) and [a cancelled drain](bugs/cancelled-drain-skips-queries.md). Thousands of simulator seeds missed all four.

| Option | Verdict |
|---|---|
| A marker per segment and node, to the gateway, with a sum of `hash(upper) - hash(lower)` over the answered intervals | The sum telescopes to that of the pass's keys, so the gateway needs 8 bytes per segment. But a repetition overlaps what was delivered, and a sum cannot say what is missing, so every fault would repeat every open batch whole. Each node would also send each stream a message per round, rows or not. Not built |
| The same sum per round, in the nodes' reports | A subscription that is cancelled while a round is applied is skipped by only some nodes, so the sum must be per item: up to 4,096 values per node and round. Not built |
| The active coordinator compares the reports with each round's directory | Rounds are truncated when they are durable, often before they are answered, so a takeover would lack the evidence and repeat everything. Not built |
| The tree reports the queries that a drop removes | It drops lazily, and its extents only bound their keys. Most moves under a flood would repeat queries needlessly. Not built |
| **Each node verifies its own claim** | Chosen. No new message or state in a run without a loss |

`QueryAuditor` lets a report name a round as answered only if all keys of the round's items have a query node, every part of the node's slices has
entered the tree, and the node has had a complete copy of its assigned keys since. It counts parts that were added, not reasons for skipping them, so a new
reason is covered too. Without that evidence it keeps the report at the last verified round, withholds the urgent answers, and proposes the repetition of those keys and rounds.
Its memory is the node's own query ranges, once.

With each of the four fixes taken out, its test in `ResultCompletenessTest` still passes; with the audit taken out as well, it fails.
`scripts/check-planted-bugs` checks both.

What it does not cover:

- A node that is down makes no claim. The entry that records that must repeat its queries, as before.
- It does not follow a query through the tree, or a row from the node to the client.

Its cost is a second, needless repetition where a transition has already asked for one: of a damaged range, of an empty table, and of the rounds in which all holders of a batch were down.
`HandoverTest` counts the rows of restarts and handovers, and still finds no repeated one.

### Random seeds

`simulate --readers` draws what the four needed: passes of several rounds with three readers, first loads under aggregates, handovers on several hosts during a drain, and
drains that are cancelled during an outage. It is a mode of its own, so that the earlier seeds keep their events. With the audit and one fix taken out, seed 0 finds the
empty table's bug. The 20 seeds of the test suite find neither the interrupted pass nor the cancelled drain, which each need three events within a few rounds; their
own tests are the protection. The retiring node's bug was not measured apart from the empty table's, whose fix covers it too.
