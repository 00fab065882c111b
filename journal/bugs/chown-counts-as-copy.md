# A recursive chown or chmod made the coordinators' directories count as copies

- **Found by** reading the code of `restore-in-place.md`.
- **Symptom.** After `chmod -R` of the stopped coordinators' directories, a start with one host down refused every request.
- **Cause.** Both commands set every change time, as a restore in place does, and a copied store waits for all nodes.
- **Fix.** Each record creates the sentinels again, so the recorded change time equals a birth time, which these commands keep and no restore
  can set. If that time and the modification time of `etcd/member/` still match, the directory is no copy, and one host may be missing.
- **Left.** The directory still counts as possibly restored, so requests are refused while `replication_factor` hosts are down at that start: the
  command hides a restore in place of only `etcd/`. It counts as a copy on a file system without birth times, if 0.3.1 wrote the record,
  or after a second such command during one run of etcd.
- **Cost.** Two more syncs per coordinator every 5 s. The format of `INODE` is unchanged.
- **Tests.** `test_change_of_mode_keeps_the_tolerance_of_one_lost_host`, `ChangeOfModeIsNoCopy`, `RestoreInPlaceIsACopyAfterAChangeOfMode`.
