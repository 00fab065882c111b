# On a full disk, a drop frees no log file that it shares

- **Found by** an independent test of the fix for drops on a full disk.
- **Symptom.** Another program fills the disks while 29 MiB of one table and 500 rows of another are in the log. Dropping the large table freed
  nothing in 90 s, and inserts stayed refused. No row is lost.
- **Cause.** The log frees only whole files, and each has a small live segment. Releasing those needs a flush, for which there is no space:
  `commit-reserve` serves only commits of the manifest.
- **Fix.** Open; none was attempted.
- **Test.** `tests/cluster/test_known_issues_disks.py`, expected to fail.

**Failed attempt.** `5a7ec15` punched holes for dead segments when space was short. Its own tests passed, but in
`DiskSpaceTest.BatchThatExceedsOneDiskIsRefused` a batch was then admitted and filled a disk. That is worse, so it was undone. Admission must be examined first.
