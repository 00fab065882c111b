# A takeover forgets which disks are slow

- **Found by** forced takeovers in a search for unreliable tests, and an independent review of the resulting change.
- **Symptom.** After a takeover `status` no longer names a slow node, although its disk has not recovered.
- **Cause.** `SlowDiskDetector` keeps its verdicts only in the active coordinator. The next one needs 5 s of busy time as proof again, and that
  measurement decays on a node that has shed its load. By reading, the balancer then gives the node a full share until it is proven slow again.
- **Fix.** The response to a standby's report carries the capacities of the slow disks, and the standby keeps them.
- **Not chosen.** A record in the control log needs a new format version. A measurement that does not decay would delay a recovered disk's release.
- **Left.** After a restart of all coordinators at once, the disks are measured again.
- **Cost.** One payload, which is empty without slow disks.
- **Test.** `tests/cluster/test_slow_disk_takeover.py`. One case waits 100 s for the measurement to decay, and one stops the other nodes.
  Both first wait until each standby has had a response since the verdict: a takeover before that still loses it.
  Both check the first `status` of the next term, and fail with 0.3.0. A check only 2 s later passed with it twice: the next coordinator moved data
  to the node, and measured it again.
