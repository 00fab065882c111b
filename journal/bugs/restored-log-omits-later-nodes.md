# A restored control log did not wait for nodes that became active after the copy

- **Found by** an independent test of the corrections in `restored-etcd-serves.md`.
- **Symptom.** The copy listed nodes 0, 1 and 2. Node 3 became active, and a batch was saved on nodes 0 and 3. After the restore, nodes 1 and 2
  issued its sequence number again.
- **Cause.** One missing host was tolerated, because a batch is on two. The other one may not be in the copy's list.
- **Fix.** The supervisors tell each other whether their directories are copies. If one is, and no majority has its original log, every listed node is
  awaited. A single replaced directory changes nothing, so ordinary faults cost no availability. A directory now keeps the evidence of a restore until
  the log is verified, so a restart does not lose it, and the control log's format is unchanged.
- **Failed attempt.** A coordinator can become active through the other two members before its own supervisor has asked them, and then used the old
  rule. A replaced directory now counts as a copy of the store until that answer.
- **Second fix.** A copy did not wait for nodes that it had as drained, or as down and replaced, although those can become active again. It now
  waits for every node that it has not removed.
- **Open: nodes that joined after the copy.** If no node that the copy knows has a trace of the later entries, the log still serves. No rule at the
  restore can prevent that: every running process then has the same files as after a move of current directories, which must serve. The only
  other point is the join, which would have to wait until an earlier node has stored it. That leaves a cluster without a way to replace its last
  hosts, and the one trace is still lost if that node's disk is replaced.
- **Open: a copy of 0.2.0.** It tolerates one missing host and awaits no drained node. Its files and the running processes equal those of a plain
  upgrade with one lost host, which must serve.
- **Cost.** After a copy or restore of the coordinators' directories, one lost host stops the cluster until its nodes start with empty directories.
  So does a drained or replaced node that was never removed.
  One field between supervisors.
- **Tests.** `test_copy_from_before_a_node_became_active_is_refused`, `test_current_copy_serves_once_its_nodes_have_started`,
  `test_copy_from_before_the_later_nodes_is_refused`, `CopyAwaitsAReplacedNode`, `CopyDoesNotAwaitARemovedNode`,
  `StoreIsACopyOnlyWithoutAMajorityOfOriginalLogs`, and the expected failures in `test_known_issues_copies.py`.
