# A coordinator took any directory as its own

- **Found by** an independent test of the operator's tools.
- **Symptom:** one directory of an earlier cluster at the same addresses replaced the two good ones.
  Undoing a wrong `directory` one machine at a time erased all three real ones. Two swapped directories
  passed as healthy, and the next rolling restart ended the cluster.
- **Cause:** etcd derives its cluster and member ids from the addresses, and the supervisors compared
  logs by term and index alone.
- **Fix:** the first verified member stores a random id in etcd, and each member copies it, with its own
  `--id`, into the name of a file in its directory. A name cannot be torn. Once all three have it, that
  is recorded too, so a directory with a log but no id is foreign from then on, and not before: an
  upgrade rebuilds nothing. Without a quorum, a directory that differs from two that agree counts as
  the one faulty directory, and its supervisor keeps answering. With a quorum, its coordinator exits.
  It is never changed. A swapped directory without an id is recognized by its Raft id.
- **Not chosen:** a random `--initial-cluster-token`. It would not protect clusters that already exist.
- **Later:** directories that predate the id, and those of a copy, are told apart
  [by their logs](coordinator-directory-of-a-copy.md).
- **Cost:** one key in etcd and one empty file. A copy of a directory from before the upgrade is refused
  instead of updated. The added time of a start was not measured.
- **Tests:** `tests/etcd/cluster_identity_test.cc`, `tests/cluster/test_coordinator_directories.py`.
