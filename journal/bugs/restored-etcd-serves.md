# A restored etcd served until a node with a later entry started

- **Found by** an independent test of the recovery.
- **Symptom:** with four nodes, of which two ran before a restore and the other two after it, two batches got sequence number 1.
  `recover` also called such a log intact if no node had started.
- **Cause:** only a node that has seen a lost entry can halt the log, and the coordinator did not wait for one.
- **Fix:** a coordinator that has not followed the log records, in its term's first entry, the nodes that may have seen more.
  Until fewer than `replication_factor` of their hosts are missing, no batch, session, export or change of a table is admitted, and no
  backup is written, so no node makes anything durable. Every acknowledged batch has left a position on that many hosts. A process that
  has followed the log since before that start verifies it too. The record is in the log, so a takeover does not forget it.
  `recover` refuses until then, and while nodes with replicas are down on that many hosts.
- **No whole fix exists.** To the running processes, an exact rollback with two hosts down equals a restart with two hosts down, in
  which the other keys must be served. The same holds for nodes that the log lists as replaced, or as down during a later commit. So the
  wait has no end only with evidence of a restore: etcd's directory has another inode or change time than the member recorded, it is empty,
  or a recovery option is given. Otherwise it ends after 5 node timeouts.
- **Left:** a rollback of a file system or of an external etcd, after which every node with a later entry stays down for longer than that.
- **Not chosen:** skipping sequence numbers at such a start. The cluster would still answer without the lost batches.
- **Cost:** after a start of all processes with `replication_factor` or more hosts down, batches wait 15 s. If the active coordinator's
  directory was also copied or empty, they are refused until enough nodes start. One field in the control state, one in `status`, and the
  file `INODE`. The time added to an ordinary start was not measured.
- **Tests:** `RestoredLogTest`, `LogIsNotCalledIntactWhileItsNodesAreDown`, `test_restored_etcd_reuses_no_sequence_number`.
- **Corrections,** after an independent test of the fix. A drained node was awaited, so with one lost host nothing was served; it no longer is
  (`DrainedHostDoesNotCountAsMissing`). Each start of etcd sets the directory's change time, so a kill during a start passed for a restore; only
  the inode now counts from a start until the member is verified (`MemberDirectoryTest`).
- **Later:** three more cases, in `restored-release-directories.md`, `restored-log-omits-later-nodes.md` and
  `restore-in-place.md`.
