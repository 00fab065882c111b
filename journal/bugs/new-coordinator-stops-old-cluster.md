# One coordinator of a new release stops a running cluster

- **Symptom.** A standby of 0.6.0 was started in a cluster of 0.5.0, as when a package is installed and one process restarts. Every request then failed until all
  processes were upgraded. No data was lost.
- **Cause.** The standby took the refused handshakes for silence, took over, and appended an entry of its own version, which no other process could read.
- **Fix.** If the log's last entry is of an earlier version, a coordinator first exchanges a handshake with the others, and stays a standby while one has another
  transport version. Once the log is upgraded the check is skipped, so a forgotten old coordinator cannot prevent a takeover.
- **Rejected.** A check at the start misses coordinators that start at the same time. Counting every refused handshake as an answer would let one old standby block all takeovers.
- **Test.** `test_log_is_not_upgraded_while_an_earlier_coordinator_runs` in `tests/cluster/test_upgrade.py`.

## Earlier coordinators that were paused or cut off

- **Found by** a review of that fix, and shown by the same test with a paused peer.
- **Cause.** A peer that gave no handshake counted as stopped.
- **Fix.** A peer that accepts the connection must answer with this version. The kernel accepts for a paused process, and refuses for a stopped one. A peer that is cut off looks like
  a dead machine, without which an upgrade must work, so a majority of the coordinators must also have answered. One that is upgraded too early thus never takes over.
- **Not covered.** Two of three coordinators are upgraded while the third is cut off. That equals an upgrade without one machine, and the third has no majority in etcd.
- **Cost.** With an external etcd, the first start after an upgrade needs two of three coordinators instead of one.
- **Tests.** That test, and `PeerVersionTest`.
