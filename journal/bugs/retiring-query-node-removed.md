# A retiring replica was removed while it still answered the queries

Found by an independent check of the recorded history, and by an independent test of the results. While a shard moved to nodes that all handed over their
queries, a result completed with 7.7 of 20 million rows. No fault was needed.

## Cause

The retiring replica then stays the query node. Its removal waited for `last_query_round`, which is set only when a node stops being the query node.
So it was removed at once, and dropped its queries.

## Fix

From entry version 7 on, a query node is not removed. The move ends after the handover, which lasts 30 s unless it is renewed. With one copy that is also what a rolling
restart needs: the old replica answers while the new one's node restarts. A removal would now also [repeat the queries](empty-table-move-drops-aggregates.md).

Tests: `LostResultsTest.RetiringReplicaStaysWhileItIsTheQueryNode` and `ResultCompletenessTest.RetiringNodeAnswersWhileItsReplacementsHandOver`.
