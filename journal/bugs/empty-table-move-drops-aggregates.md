# Aggregates lacked rows while an empty table got its first load

Found by an independent check of the recorded history, and by an independent test of the results. Without any fault, 200,000 lookups with
aggregates on a new table returned 99,762 to 143,736 rows instead of one each.

## Cause

An empty table's replicas are replaced at once, without retiring. The old query node dropped its waiting queries with the keys. That was harmless
until aggregates gave a row to a query without a match.

## Fix

`EditShards`, through which every change of the directory passes, now compares a shard's replicas before and after the edit. If a node that is up loses a complete copy
for which it may have undelivered queries, those are repeated, from entry version 7 on. Only `RemoveRetiredReplicas` has evidence of a delivery, and passes it.

A placement is up to 256 such commands per entry, and a repetition scans all open batches. So the losses of an entry are collected in
`ControlState::lost_results`, and repeated once, before the round is planned.

Tests: `LostResultsTest.MoveOfAnEmptyTableRepeatsItsQueries` and `ResultCompletenessTest.AggregatesOfAnEmptyTableFollowItsReplicas`.
The cost is that the queries in flight on an empty table run again when it moves.
