# Which rollbacks can be detected

A review of the arguments in [the fence's journal](term-fence.md), [the creation's](cluster-init.md) and [the recovery's](control-recovery.md), by somebody who did not write them.
R is the replication factor.

## Method

A case is undetectable if a harmless execution and the harmful one end with the same bytes in every running process and on its disks, and the harmless one must serve. The second condition
matters: a cluster that never serves is never wrong. Here, "must serve" means [the promises](../docs/faults.md#the-promises): pauses, partitions and power losses cost only time, and R − 1 hosts
may be lost or emptied without an operator. If another protocol could make the bytes differ, the case is not undetectable, only costly.

| Case | Verdict |
|---|---|
| An old etcd, with hosts that a recovery gave up | Undetectable |
| An old etcd, with a node's directory of the same time, or with every disk | Undetectable |
| An old etcd on two hosts, one lost and one empty | Undetectable, unless a single fault needs an operator |
| An old etcd from before an admission by two of four hosts | Was called undetectable, wrongly. [Fixed](bugs/old-log-with-smaller-quorums.md) |
| An etcd from between an upload and its commit | [Fixed](acknowledged-backup.md) |
| A recovery drops the last second | Fixed by the same change |
| Sequence numbers after `--allow-missing-hosts` | Undetectable, but a repetition can be made less likely |
| A coordinator's memory goes back with etcd | Costly for exports. Undetectable for commits with one copy |
| A creation on unmounted disks | Undetectable for the servers |

## An old etcd

The log L has the holder set {A, B, C}, and R is 2. Each harmless execution ends with L current, and with one host lost or emptied.

| Case | Harmless | Harmful | What runs at the end of both |
|---|---|---|---|
| Given-up hosts | Everything stops at L, and C is lost | A and B stop at L. A recovery goes on with C and new hosts, which then stop. L is restored | etcd, A and B, as of L |
| A restored directory | Everything stops at L, and C is lost | B stops at L. A and C save a batch, and stop. etcd and A are restored | The same |
| Every disk | The power fails at L | Batches follow, and every disk is restored | Everything, as of L |

The protocol is free in these executions, since nothing that ran after L is present at the end. The arguments hold. They assume that no gateway has kept running, because its position halts the log.
A client that has kept running could be a witness too, if its requests carried a position. That changes the client protocol, and does not help against a client that has restarted.

**Two hosts.** The set is {A, B}. In the harmless execution, A's disk is replaced and the power fails. In the harmful one, B is away, A admits C, they save a batch, C is lost, A is emptied, and L is restored.
The argument holds, but it needs both of its premises: A admits C without an operator, and a replaced disk needs none. Giving up either one removes the loss, which takes four faults, and makes one fault stop the cluster.
Waiting only after a start of all coordinators does not help: a power loss is such a start.

**Admissions under 0.6.0.** The two executions do have the same bytes. But the harmless one is the first start after an upgrade, with two of four hosts faulty, and the log's version shows that. Only that start
now needs an operator. Before 0.5.0, a drained node left the set without any quorum, so no rule of a later release finds every copy of those logs.

## The last second

Up to 0.9.0, a commit wrote only to etcd. A copy from between the upload and the commit thus fitted the disks, until the control backup had the commit. For the same reason a recovery dropped acknowledged batches, and so did
`--etcd-sole-survivor` if the survivor lacked them. The equal bytes were a result of this protocol, not of every one.

The fix is to acknowledge a batch only once the backup's mark includes it. The old journal rejected a sync of the commit's position because it "saves no batch", but the backup does save it.

A prototype of six lines made the coordinator request a backup after each commit, and answer once the mark had passed it. The table has the acknowledgements' p99 in the flood of `simulate_scale`,
in simulated seconds, from one short run each. The simulated disks serve requests in order of arrival.

| Nodes, operations/s per node, disks | Today | Waiting, with a backup at most every 250 ms | Waiting, with a backup at once |
|---|---|---|---|
| 8, 20,000, 64 MiB/s | 0.07 | 0.33 | 0.08 |
| 64, 5,000, 64 MiB/s | 0.13 | | 0.18 |
| 8, 20,000, 4 MiB/s, which is saturated | 1.31, and 19 batches completed | | 1.91, and 14 completed |

It was not kept then, and [was built later](acknowledged-backup.md). Every commit of the cluster would wait for the disks of the same R + 1 nodes, and for their snapshots, which these runs were too small to show. The prototype was also
incomplete: a gateway must not report a batch as saved from its own view, nor deliver its results or export it, before the mark.

The halt itself is needed: an empty etcd looks like that of a new cluster, and the backups of a missing host cannot be known.

## Sequence numbers after `--allow-missing-hosts`

Take two executions in which the hosts that run have the same backup, and the missing ones have issued no further number, or any count of them. No finite skip is safe in all. A repetition needs more than 1,000,000
numbers after that backup, or two recoveries from it. A skip of 2^40 for sequence numbers alone would rule out the first in practice. It was not made: incarnations have only 28 bits and name segments, and the manual
states the skip.

## A coordinator's memory goes back with etcd

The harmless execution pauses the coordinators and etcd at L, and cuts off B and C. In the harmful one, B and C save batches while A is away, and then the coordinators' machines return to their snapshots at L.
A and the coordinators have the same bytes, so the coordinator cannot know that it needs a new term. A [pause](bugs/paused-coordinator-resumes-old-term.md) is now noticed, but a snapshot takes the
monotonic clock back with it. The wall clock may be corrected later, but nothing makes that precede the export.

With R above 1 no batch commits, because it needs a host that has fenced the term. An export from A does succeed, and is old. A design could make every export wait for a fence's quorum. Exports of reachable keys would then
fail while R hosts are down, when an operator most needs them, and the manual says that they work. [A prototype](bugs/paused-coordinator-resumes-old-term.md#memory-that-goes-back-open) with a smaller quorum still had that cost. With one copy, the harmless execution must also commit on A, so nothing can be done there
without giving up the keys that are reachable.

## A creation on unmounted disks

Empty mount points have the bytes of a first installation, so the servers cannot tell, and `cluster init` is the operator's statement that it is one. Running nodes can contradict it, but the creation
[did not wait for them](bugs/init-beside-running-nodes.md), which is fixed.

Nodes that return after the new cluster has a table look like the nodes of a retired cluster that were started by mistake. A halt would let any such directory stop a cluster that is in use, so `status` only reports them.

What is left is evidence outside the data directories, such as the cluster's id in the cluster file. That is a new setting. The units already do not start without the mounts that `/etc/fstab` lists.
