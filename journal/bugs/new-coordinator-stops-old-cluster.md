# One coordinator of a new release stops a running cluster

- **Symptom.** A standby of 0.6.0 was started in a cluster of 0.5.0, as when a package is installed and one process restarts. Every request then failed until all
  processes were upgraded. No data was lost.
- **Cause.** The standby took the refused handshakes for silence, took over, and appended an entry of its own version, which no other process could read.
- **Fix.** If the log's last entry is of an earlier version, a coordinator first exchanges a handshake with the others, and stays a standby while one has another
  transport version. Once the log is upgraded the check is skipped, so a forgotten old coordinator cannot prevent a takeover.
- **Rejected.** A check at the start misses coordinators that start at the same time. Counting every refused handshake as an answer would let one old standby block all takeovers.
- **Limit.** An earlier coordinator that is paused or cut off during that handshake is not noticed.
- **Test.** `test_log_is_not_upgraded_while_an_earlier_coordinator_runs` in `tests/cluster/test_upgrade.py`.
