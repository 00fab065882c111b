# A running node that cannot checkpoint stopped all commits in the end

**Found by** an independent test of recorded histories, on three nodes.

**Symptom.** Another program filled one node's disk, and clients sent only lookups. With `--memory 64MiB`, commits waited with the reason `control_state`
after about 32,000 batches, and with `--control-state-limit 1MiB` after 3,370. A node that reached the coordinators and gateways, but no other node, had
the same effect. Nothing was lost.

**Cause.** `ProcessMonitor::ComputeDurableRound` waits for the checkpoint of every node with replicas, so all later rounds stay in the control state.
`IsLost` has only nodes replaced that are down, and this one is `up` or `joining`.

**Fix.** `ProcessMonitor::NeedsReplacement` holds for a node that has trailed the closed round without progress, or has had a full disk and no checkpoint, for
`--repair-delay` and at least 5 node timeouts. `RepairPlanner` treats its replicas as leaving, and a backfill to it no longer occupies its source. Once it has no
replicas, the log is truncated without it. A node whose next round is truncated registers again, which resets it. No transition or format changes.

| Option | Why not |
|---|---|
| Declare the node down | It registers again at once, which restarts the repair delay. Without a spare host, every batch would be refused |
| A timeout on the durable round alone | A working node's durable round stands still for most of `--flush-interval`, or longer, and the coordinator does not know that option |
| Declare it down only when its next round is truncated | Tried. `UplinkTest.MemberThatIsCutOffFromItsAggregatorsStaysUp` failed: a node that reports must not be down |

**A second cause.** The log is also kept for a former data directory during a refill, up to 4,096 records whatever `--control-state-limit` is. With a limit of 32 KiB, an
isolated node's refill stopped commits after 35 batches. No further round was planned, so the node never looked stalled. That retention now ends at half of the limit.

## Without a spare host

Nothing can replace the node then, and truncating the log anyway would leave its unflushed updates on one disk. Only queries are committed in that state, but even the
checkpoint of a round without updates appended a page to the manifest.

**Fix.** Such a checkpoint overwrites a slot of the allocated file `commit-state` if the manifest has no space. The node is then durable in the usual sense, so no rule of the control log changes.
It reports `is_manifest_full`, and is still replaced if a host is spare, because it refuses inserts. That costs 8 KiB per node and one sync per start.

**Open.** If the disk fills before the node has flushed its updates, the round of the first of them holds all later ones, and commits wait as before.

| Option | Why not |
|---|---|
| The control log accepts a checkpoint for the later rounds without updates | It covers the same cases as the file, but changes the registration, which tells current from outdated directories |
| Allocated pages for one flush | They would take 16% of `--memory`, which on a disk as small as `--memory` is more than the reserve. The committed rounds that the node has not applied have no such bound |
| Remove finished rounds of queries from the middle of the log | Views, replay, former directories and the control backup all take the retained rounds to be consecutive |

**Tests.** `ControlStateLimitTest`, in which `FullDiskWithUnflushedUpdatesDoesNotStopCommitsWithoutASpareHost` is the expected failure, `StallStatusTest` and `StateFileTest`. [A quota](quota-is-not-noticed.md) has its own report.
