# Queries were acknowledged while an unreachable segment blocked their results

- **Found** as an open case of `results-wait-for-unread-keys.md`.
- **Symptom.** While every holder of a segment with updates was down, later batches of any table were acknowledged and got no results.
- **Cause.** Nodes apply rounds in order, and only its holders know a segment's keys. The commit checked only for unreachable shards.
- **Fix.** While no closed round includes such a segment, the coordinator adds one of its holders to each commit with queries. The existing
  rule for holders that are down then refuses it, so no transition changes. The coordinator replaces the error's text.
- **Cost.** Those batches are refused even if their own keys are reachable. Batches from before the holders were declared down still wait.
  An entry with proposals scans the open rounds and the unplanned batches; that was not measured.
- **Tests.** `UnreachableRangeTest`, `tests/cluster/test_unreachable_segments.py`.

## A holder that returns without the segment

- **Found by** an independent test of that fix.
- **Symptom.** Once one holder had returned with an empty directory, queries were acknowledged again, and waited for the other holder.
- **Cause.** The check took a listed holder that is not down to have its copy.
- **Fix.** A node reports up to 64 segments that it lacks and that rounds still need, and the check counts it as no holder of those. It also
  covers the query segments that nodes wait for, which they skip only while all their holders are down. The added holder has incarnation 0, so the
  commit is refused even if no holder is down. `segments_complete_index` was not used: it says only that some segment is missing, so it would
  refuse queries during an ordinary repair. Searching only the open rounds for query segments failed its test: the replica without the queries closes the round.
- **Cost.** Reports have a new field; a node without it counts as before. While no holder is known to have such a segment, commits with queries
  wait for the report of a holder that has just registered or got new segments. Queries that were acknowledged before a lost query segment
  was reported still wait, until its holder starts or its subscription ends.
- **Tests.** `UnreachableRangeTest.QueriesAreRefusedWhileTheRunningHolderLacks*`, `test_queries_beside_an_empty_holder_are_refused_or_answered`.

## Why other tables still wait

A prototype without the refusal acknowledged the lookups of `QueriesOfOtherKeysAreAcceptedWhileTheHoldersOfABatchAreDown`, whose keys the blocked batch does not touch. They had no row after 120 s, so it was reverted.
The rest is an argument from the code; none of these was built.

| Option | Obstacle |
|---|---|
| Refuse only the queries of that table | The others would be acknowledged and get no result, since their round follows the blocked one. That was the first symptom |
| Do not plan the segment while its holders are down | It is planned in the entry of its commit, while they are up |
| Apply later rounds' queries ahead of the blocked one | They need the later updates of their own table, which are in those rounds too. So the round must be passed, not overtaken |
| Skip the segment, and plan it again when a holder returns | Possible, because trees take updates in any stamp order. See below |

Skipping makes false what one number per node now proves: that all updates below its round's `end_stamp` are in its tree. Merges purge tombstones by that stamp, exports and backfills
read at it, layout changes settle by it, and a restart or a recovery checks its disk against it. Each would need a stamp per table, in checkpoints too. A mistake in one brings back deleted records,
whereas the present cost is a refusal, and only while more hosts are down than the replication factor tolerates. Queries of the same table would also need the segment's keys in the control state.
