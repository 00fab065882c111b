# After a takeover, inserts waited for space on nearly empty disks

- **Found by** an independent test of the limits, and before that as an unexplained wait on 1,000 nodes.
- **Symptom.** 16 nodes took 25 MB/s. After the loss of the active coordinator's host, no batch was acknowledged for 36 s, with the reason `disk_space`.
  The fullest disk was 8% full.
- **Cause.** The new coordinator charged all updates that were not durable to every node, until the cluster's durable round passed them. The lost nodes
  held that round back. This was the fix of [an earlier bug](admission-misses-pending-bytes.md).
- **Fix.** The control state has each node's unflushed share; [the design](../disk-shares.md) has the options. Bytes with unknown keys are released for each
  node by its own flush.
- **What that left.** Inserts still waited 3.4 s, until the lost nodes were declared down, because the new coordinator had no report of their space. The cluster's
  last insert limit is a lower bound for each node, so now only a batch that exceeds that bound waits. The longest acknowledgement was then 0.5 s, in one run on a loaded machine.
- **Cost.** While the updates that are not durable could fill one disk, an entry with a commit has about 7 more bytes per node, by calculation.
- **Tests.** `DiskSpaceTest.TakeoverDelaysNoInsertsThatAreSpreadOverEmptyDisks`, and `DiskAdmissionTest.TakeoverContinuesWithTheSharesOfEachNode`, which also shows
  that a node with a large share still makes inserts wait. `OnlyALargeShareWaitsForTheFirstReportOfItsNode` covers the missing reports.
