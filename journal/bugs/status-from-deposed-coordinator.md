# `status` came from a deposed coordinator

**Found by** a run of the history checker, in which `term` went back for one reply after a partition.

**Cause.** A coordinator learns that it was deposed only at its next append, and answered `status` until
then. Such a reply can also call a cluster healthy, or a node drained, that no longer is.

**Fix.** It answers only after an append that followed the request.

**Cost.** A `status` call waits for one append, which concurrent calls share; not measured.

**Test.** `AvailabilityTest.DeposedCoordinatorServesNoStaleStatus`.
