# Two copies on one host counted as two

**Found by** independent tests of client histories, the control plane and the operator's tools.

**Symptom.** `status` was healthy, one host was lost, and acknowledged inserts, queries or whole shards
were gone. For segments it took a cancelled drain or a long outage followed by another drain, or an edit of
the failure domains. For shards it took a move within a host while the other replica was being refilled.

**Cause.** Four places each counted nodes: `LacksHolders`, `CountMissingCopies` and the two counts of
`status`. A replacement may share a host with the holder or replica that it replaces, which stays listed.
The balancer also looked only at the segments of leaving nodes.

**Fix.** `control/copies.h` has the one definition: complete, not damaged, and once per host. The commit,
repairs, draining, `status` and the nodes use it. After every registration the balancer checks all live
segments, which also repairs those that an earlier release left on one host. A retiring replica that is
intact is no longer removed in favour of a damaged one. Entries before version 3 still count nodes.

**Cost.** One pass over the live segments after a registration; not measured. No format changed.

**Tests.** `CopyCountTest`, `CopiesTest.CancelledDrainAndAnotherDrainLeaveSegmentsOnTwoHosts` and
`CopiesTest.SegmentsAreRepairedAfterAHolderMovesToTheHostOfTheOther`.
