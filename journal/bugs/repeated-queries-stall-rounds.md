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

## The class

A segment was still kept until its timeout for a node that registered after the load, for a group whose only reader had restarted, for cancelled queries, and for a dropped table.
The readers were listed once, at the load, by rules that copied only some of the receiver's. Each read by such a reader also restarted its timeout, so the waits added up.

Now receiver and source share `IsItemNeeded`, and a source whose memory is full checks each reader against the current control state. It releases an item at once unless a node that is up, has a slice, and
has not registered since may still ask. Whatever the reason, that also holds once [all nodes have applied the round](repeated-batches-fill-the-views.md).

Tests: `QuerySliceTest.LoadDoesNotWaitFor*`, `SliceStoreTest.LoadDoesNotWaitForReadersThatHaveAppliedTheRound`.

## The cause of the long stops

Another independent test showed that they need no queries. It restarted five of ten nodes of 48 MiB in the middle of a round of 16 MiB per node, which then stayed open for 109, 28, 33 and 22 s.
A restarted holder loaded its segments again for all nodes, also for those that had their slices. Each time its memory was full, it waited 5 s for them.

- A holder's loads for the rounds before its registration count only the nodes that ask as readers. That may decode a segment of those rounds once per node.
- A node whose request waits keeps no other item of that round in memory. This covers every other way of having had a slice, such as from the other holder.

Test: `SliceStoreTest.LoadDoesNotWaitForReadersThatWaitForOtherItems`. In one run of the same script, on a busy machine, the longest rounds took 3, 11, 11 and 10 s, and all nodes were idle for 0, 5, 4 and 0 s of that.

**One timeout can remain.** Its reader was not identified. By the code, it is one that has its slice and calls that holder no more, or one that died while it read a repeated load. No request or control entry shows either while the round is open.

An attempt gave a reader that has not asked this holder for the round 1 s instead of 5. `LoadDoesNotWaitForAReaderThatCallsNoMore` then passed, but `LoadsWaitForSlowReadersAndStartOldestRoundFirst` failed:
readers that only lagged lost their slices of two rounds, which the holder would decode again. To a holder, both kinds are silent, so the change was reverted. A fix needs a message from a reader that has had a slice elsewhere.
