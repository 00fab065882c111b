# A rolling restart waited for what could not happen

- **Found by** reading, in an independent test of the operator's tools.
- **Symptoms and causes:**
  - `cluster restart` held the cluster's lock while it waited for a node that was down. `cluster start`,
    which would have started the node, and `cluster stop` blocked for up to 30 minutes.
  - `deploy restart` recognized a restart by a new pid, and timed out if the pid repeated, as in a
    container.
  - Against a cluster of 0.2.0, it failed with a JSON error that named no cause.
- **Fix:** the lock is held only while a host restarts, and a second lock keeps two restarts apart.
  Processes report their start time. An older cluster is refused with the steps of the upgrade.
- **Cost:** one more counter in each report.
- **Tests:** `tests/cluster/test_rolling_restart.py`.
