# A takeover forgets which disks are slow

- **Found by** forced takeovers in a search for unreliable tests, and an independent review of the resulting change.
- **Symptom.** After a takeover `status` no longer names a slow node, although its disk has not recovered.
- **Cause.** `SlowDiskDetector` keeps its verdicts only in the active coordinator. The next one needs 5 s of busy time as proof again, and that
  measurement decays on a node that has shed its load. By reading, the balancer then gives the node a full share until it is proven slow again.
- **Fix.** Open; none was attempted.
- **Test.** `tests/cluster/test_known_issues_slow_disks.py`, expected to fail.
