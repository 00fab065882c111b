# Backfill, and what a returning disk may keep

## Problem

Balancing, new nodes, a lost host, an empty or old disk and a damaged block all need a replica brought
up to date while updates keep arriving. Each extra mechanism is another way to revive a deleted row.

## Decisions

**The tree is a set of versions.** It accepts them in any order and any number of times. A backfill is
then a union of two streams, the rounds from R on and a copy of everything before R, with no
coordination between them.

**No incremental backfill.** The starting design let a stale replica copy only what it lacked, if its
round was above the source's purge watermark. Here a replica that is down stays in the directory, and
the log is retained for it, until its replacement is complete. So a returning node either finds all
its rounds in the log, or no longer owns the range. Only a disk that was rolled back past the retained
log would gain from an incremental copy, and that one is copied whole. The cost is log space: it grows
at the update rate for as long as a repair takes.

**The durable round is not enough to trust a disk.** A disk image from just before a backfill finished
can have a recent round and still lack the copied data. Completing a backfill therefore records the
checkpoint that holds it, and a node that registers with an older one is reset.

**A node is not up until it has a checkpoint.** Otherwise: start a cluster, commit a batch, and kill
everything within the first flush interval. Every disk then looks empty, the first node to return is
reset, and the second holds "the last copy" on an empty disk.

**The copier drops versions behind one that the horizon has passed.** Holding the horizon at the
backfill's start does not protect older tombstones. The target can purge a copied tombstone between
two chunks, and then receive the insert that it deleted.

**The first placement avoids cuts inside a key prefix.** Keys within one merchant grow at the
right edge, so every piece of that merchant but the last gets no further inserts. The splitter keeps
a prefix whole while it is under three quarters of a node's share.
