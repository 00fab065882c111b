# After a node was declared down, every process kept all open batches

- **Found by** [the first run on 1,000 nodes](../time-on-1000-nodes.md).
- **Symptom.** 52,000 open batches were repeated. The views reached `--control-state-limit`, and nothing was committed for 90 s.
- **Cause.** Every view had the batches that a retained round names. A repetition names each open batch, and no round is truncated while a node is down.
- **Fix.** Queries are needed only until their round is applied, because a node that replays a round skips them. The control state has `applied_query_round`: every node
  that is not down has applied it, or has registered since. A batch whose updates are durable leaves the views when that passes its queries.
- **Exactness.** The nodes that are `joining` count too, since one that has not restarted takes the queries of its rounds. A node that finds that counter beyond a round which it
  is still applying treats the round's skipped queries as lost, so that [they are repeated](../result-completeness.md#evidence-for-a-round).
- **Cost.** One field in each entry, from control log version 9.
- **Test.** `ControlViewTest.BatchesThatAreRepeatedForALostNodeLeaveTheViews`, on 24 simulated nodes. The run on 1,000 nodes was not repeated.

What remains: the batches of the rounds in progress, at most 4,096 items each; 136 bytes per repeated segment in the retained rounds, instead of over 800 for a batch of two segments;
and the batches with updates that are committed while the node is down. A `joining` node that applies nothing holds the counter back.
