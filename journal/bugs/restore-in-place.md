# A restore in place of a coordinator directory went unnoticed

- **Found by** an independent test of the corrections in `restored-etcd-serves.md`.
- **Symptom.** A copy from just after an interrupted start was restored over the existing files. With two hosts down, a sequence number was issued twice.
- **Cause.** The only evidence was the change time of `etcd/member/`. Each start of etcd sets it, so it is not recorded during a start. By reading,
  a copy of a running coordinator went unnoticed too, unless etcd had restarted since.
- **Fix.** `INODE` also has the change time of an empty sentinel file that only the supervisor touches, at each start and every 5 s. A restored
  `INODE` thus matches no sentinel. Two sentinels alternate, so a crash between the writes is no restore.
- **Left.** A restore in place of only `etcd/` from the same run of etcd, or of a copy from the last 5 s before the coordinators stopped.
- **Cost.** Two empty files, and four syncs per coordinator every 5 s. The `INODE` of 0.3.0 is still read.
- **Tests.** `test_copy_from_an_interrupted_start_is_refused_in_place`, `FailedRecordIsNoRestore`.
