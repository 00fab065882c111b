# A drained node with a full disk stopped log truncation

- **Found by** an independent test of the operator's procedures.
- **Symptom.** After `drain-node` of a running node with a full disk, `durable_round` did not advance. The log filled the other disks, while
  `status` reported a healthy cluster. An active node without replicas had the same effect.
- **Cause.** `ProcessMonitor::ComputeDurableRound` took the minimum over every node that is not down, including one that has no replicas and
  cannot write a checkpoint.
- **Fix.** Such a node is made `joining`, and then counts with its applied round. It is up again only with a checkpoint from the cluster's durable
  round on. A restart before that resets its tree, as for a node without replicas that was down. Levelling waits for a joining node without
  replicas only for `--repair-delay`. No transition changes.
- **Rejected.** Omitting the node from the minimum: `RoundApplier` could wait for a truncated round. Leaving it up: a new table's replicas are
  complete at once, and its next restart would discard them.
- **Cost.** `status` is degraded while such a node is active.
- **Tests.** `FullNodeWithoutReplicasTest`, and `test_log_is_truncated_after_a_full_node_is_drained` in `tests/cluster/test_disk_space.py`.
- **A regression of that fix**, found by an independent test of the operator's tools: `cluster start` and the rolling restarts waited until their timeout for the
  drained node to be up. They now accept a drained node that is joining. The test of real processes ends with such a start.
