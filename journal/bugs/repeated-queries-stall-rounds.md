# Repeated queries stopped the rounds of a routed cluster

Found by an independent check of the recorded history: rounds stood still for 50 s, and once for 200 s, with all nodes up and idle. 0.7.0 did the same. Nothing was lost.

## Cause

A holder keeps a decoded segment until all its readers have their slices. For queries, every destination with a query node counted as a reader, unless the item was urgent. A repetition has only the
keys of the lost node, so the other groups never asked for it. Such items filled the holder's memory until they were abandoned, after 5 to 15 s each time.

## Fix

Only the destinations that have some of an item's keys are its readers, for every query item.

With six nodes of 64 MiB in two groups, and one node restarted every 6 s, the longest time without a closed round fell from 5.0 to 1.8 s, and 173 results arrived instead of 122. That is one run each, on a busy machine.

Test: `QuerySliceTest.QueriesOfSomeKeysWaitOnlyForTheirNodes`.

## A second reader that never asks

The same check then saw a round stand still for 50 s, and for 16 s in a repetition, on ten nodes of 48 MiB without routing groups, under kills, pauses, drains and handovers. 0.7.0 has such stops too.
The suspected cause is a second kind of reader that never asks: a node skips the queries of the rounds before its registration. `QuerySliceTest.QueriesDoNotWaitForANodeThatHasRestarted` showed that
the segment was kept for such a node. That node is now no reader, and the test passes.

**No run has confirmed that this caused the stops, or that they have ended.** A segment is still kept until its timeout for a node that registers after the load, for a group whose only reader has restarted,
and for queries that were cancelled.
