# A result completed without the rows of an unreachable range

Found by an independent check of the recorded history, and by an independent test of the results, both by reading the code.
A batch of 2 million lookups completed with 1,822,768 rows while two nodes were down, and a `count` was 22% low. There was no error.

## Cause

A pass fixes its keys when it begins, and can take many rounds. If another pass went ahead of it and the last replica of some keys went down
meanwhile, the node's loss repeated nothing for it: the node had delivered all rounds that the pass had had so far. Its later segments
were then planned with keys that had no query node, and nobody took them.

## Fix

Before a pass gets further items, `DeferUnreachableRanges` moves its unreachable keys to the pending set, from entry version 7 on. Adding them when the
node goes down would also have worked, but there are four ways for a shard to lose its query node, and only one place that plans an item.
The [nodes' audit](../result-completeness.md#evidence-for-a-round) covers it too.

Tests: `LostResultsTest.PassDefersKeysThatHaveBecomeUnreachable` and `ResultCompletenessTest.InterruptedPassWaitsForARangeThatBecomesUnreachable`.
The cost is one intersection per pass that spans rounds.
