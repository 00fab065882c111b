# `status` called a cluster without a spare host healthy

- **Found by** an independent test of the fixes to the control plane.
- **Symptom.** Two hosts with two copies were "healthy", which promises that any host may stop. Every batch is refused while one does.
- **Cause.** Health counted missing copies, and not the hosts that a new batch needs.
- **Fix.** The state "no spare host". Like "not replicated", it describes the cluster's size, so it does not hold up `status --wait`, a
  rolling restart or `buftree_healthy`.
- **Cost.** Such a cluster's `buftree_health_info` has another label. Four tests that had expected "healthy" of two hosts expect this state.
- **Tests.** `tests/cluster/test_health.py`, `test_lost_node_is_removed_under_load`.
