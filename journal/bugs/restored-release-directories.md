# Coordinator directories from before the upgrade did not count as restored

- **Found by** an independent test of the fix in `restored-etcd-serves.md`.
- **Symptom.** After a restore of all three from a copy of 0.2.0, with two hosts down, a sequence number was issued twice.
- **Cause.** Version 0.2.0 wrote no `INODE`, and a directory without one counted as the original.
- **Fix.** It counts as restored. Nothing tells it from a plain upgrade, so it does not count as a known copy
  (`restored-log-omits-later-nodes.md`), and fewer than `replication_factor` hosts may be missing.
- **Cost.** The first start after an upgrade from 0.2.0 or older refuses requests while `replication_factor` or more hosts are down. So does one
  from 0.3.0 whose last start was interrupted. A node with an empty directory stands in for a lost one.
- **Tests.** `test_copy_from_before_the_upgrade_is_refused`, `RecordsOfEarlierVersionsAreNoCopies`.
