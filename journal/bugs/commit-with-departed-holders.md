# A batch was acknowledged although its holders had left

**Found by** independent tests of client histories, the control plane and the operator's tools.

**Symptom.** Nodes were drained and removed, or lost and repaired, during one upload. The batch was
acknowledged with one copy or none. With none, every round waited for its segment for good. Under load,
drained nodes also took new segments, so stopping them after "safe to stop" stopped all rounds.

**Cause.** Repairs and draining know only committed segments, and the commit compared only the holders'
incarnations, which a node keeps when it goes down or is drained. The gateway treated draining as a cost
of a holder, and chose such a node whenever the others were slow. A move or striping that was planned
just before a drain could also give the node a replica after it had been reported as drained.

**Fix.** From entry version 3 on, `CheckHolders` refuses a batch, or the copy of a striping, unless every
holder is neither down nor draining, and those of each segment are on different hosts. A draining node
therefore never gains a committed segment, and "safe to stop" need not wait for uploads. `SetReplicas`
and `ChangeLayout` give it no new replica. Gateways and the control backup no longer choose it. `drained`
now depends only on the node's own segments, so another node's restart does not take it back.

**Cost.** Availability. An upload that overlaps the failure or drain of one of its holders is sent again
as a whole, as it already was after a holder's restart; a source that cannot be read twice gets a refusal.
Draining nodes no longer stand in when too few other hosts are up. An independent test found `status`
healthy in that state; it is now degraded while a drain takes the last spare host, so a rolling restart
waits (`test_every_original_node_is_replaced_under_load`). Speed was not measured.

**Tests.** `CopiesTest.CommitIsRefused*` and `CopiesTest.DrainedNode*` in the simulator, `CopyCountTest`,
and `DrainScenarioTest`, which draws drains during uploads. `CopyChecker` checks every entry of every scenario.
