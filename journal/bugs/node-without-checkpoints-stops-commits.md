# A running node that cannot checkpoint stops all commits in the end (open)

**Found by** an independent test of recorded histories, on three nodes.

**Symptom.** Another program filled one node's disk, and clients sent only lookups. With `--memory 64MiB`, commits waited with the reason `control_state`
after about 32,000 batches, and with `--control-state-limit 1MiB` after 3,370. A node that reached the coordinators and gateways, but no other node, had
the same effect. Nothing was lost.

**Cause.** `ProcessMonitor::ComputeDurableRound` waits for the checkpoint of every node with replicas, so all later rounds stay in the control state.
`IsLost` has only nodes replaced that are down, and this one is `up` or `joining`.

**Proposed fix**, not tried. Declare a node down if its durable round has stood still for `--repair-delay` while commits wait for it and other replicas can
serve. It would register again at once, which restarts the repair delay, so it must also stay down until it can write and fetch again, as with a failed disk.
That policy discards copies, and can fill the other disks with the repair. No time was left for an independent test of it.

**Workaround.** Free space or restore the links, or stop the node so that it is replaced.

**Tests.** `ControlStateLimitTest.NodeWithAFullDiskDoesNotStopCommits` and `NodeThatReachesNoOtherNodeDoesNotStopCommits` expect the failure, and check that
commits resume once the node is stopped.
