# `status` was healthy while a coordinator could not use etcd

- **Found by** an independent test of the operator's tools.
- **Symptom:** with one bundled etcd paused, or a mistyped `etcd-endpoints`, the health gate passed,
  and the next stop of a machine ended all commits.
- **Cause:** a member counted as a voter until its supervisor killed it, 20 s into a stall. A standby
  never contacted an external etcd.
- **Fix:** a member that has named no leader for 2 s is no voter. With an external etcd, every
  coordinator reads the log's head each second, and reports `can_read_etcd`. An empty log counts as a
  failure, which covers a wrong `etcd-prefix`.
- **Cost:** one read per coordinator and second on an external etcd.
- **Tests:** `tests/cluster/test_etcd_health.py`.
