# Rounds: pull, one shared state machine, and a windowed barrier

## Problem

Each round moves slices from up to P holders to P nodes, through relays, in bounded memory, while any
process may stall. Nothing here was measured against its alternative unless a number says so.

## Push with credits, or pull

With push, a sender keeps state per (round, segment, destination), receivers return credits and
deduplicate, and a substitute sender has to find out what the first one sent. A paused receiver pins
slices in every sender.

With pull, the request is the credit, and it names its own position. The server is a cache in front of
a pure function. A hedge is the same request to another process, and catch-up after a restart is the
normal path with cold caches. The costs are one round trip per credit, and a disk read at the holder
for a node that is further behind than the cache reaches. Pull was chosen.

Wrong guesses on the way:

- *Forward whole compressed blocks, so holders never decode.* A node owns many separate ranges, and a
  100,000-operation segment has about 200 blocks. On 8 nodes some 30 of a node's 50 blocks would
  straddle a boundary. Slices are cut by row.
- *Cut a segment once into a list of pieces per destination.* 200,000 whole-table range queries times
  64 shards is 768 MB of clipped copies. The holder keeps one offset index instead, finds a
  destination's entries by binary search, and sends a range query once. The receiver clips it.
- *Resume at a byte offset.* Offsets differ between a holder's segment and a relay's group slice. The
  position is the last (key, stamp).

## Logging plans, or deriving them

A plan for 1,000 nodes lists hundreds of segments, and a failure changes every open subscription.
Logging those effects would break the few-KiB budget of an entry. Every process runs the same
deterministic transitions instead, and the entry holds only the byte limit. The price is that every
process holds the whole state, and that a change to a transition is a format change.

## The barrier

Strict BSP awaits every node in every round, so one 2 s pause stops the cluster for 2 s. The default
closes a round when each range has one replica that has applied it, with a window of 4 rounds and a
lag limit of 16. `awaits_all_nodes` with `round_window` 1 restores strict BSP as a reference.
