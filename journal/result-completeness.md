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
