# On a full disk, a drop frees no log file that it shares

- **Found by** an independent test of the fix for drops on a full disk.
- **Symptom.** Another program fills the disks while 29 MiB of one table and 500 rows of another are in the log. Dropping the large table freed
  nothing in 90 s, and inserts stayed refused. No row is lost.
- **Cause.** The log frees only whole files, and each has a small live segment. Releasing those needs a flush, for which there is no space:
  `commit-reserve` serves only commits of the manifest.
- **Fix.** A node with less than 256 MiB above its reserve punches holes for the segments that it removes. The format is unchanged, because
  recovery already crosses zeros. A hole begins with a header and ends before the file's last origin record.
- **Failed attempt.** At first the next preallocation filled the active file's holes again. A file with holes is now extended by its writes.
- **Undone once.** It exposed `raised-limit-skips-disk-check.md`, so 0.3.1 does not have it.
- **Rejected.** Copying the live segments, which needs space. Keeping the headers, which makes a restart report damage.
- **Cost.** One `fallocate` per run of removed segments on such a disk. A segment that follows a live one in the same group is freed
  only with its file. `log_disk_bytes` includes the holes.
- **Tests.** `test_drop_frees_log_files_that_it_shares` in `tests/cluster/test_disk_space.py`, `SegmentLogTest.Purge*`.
