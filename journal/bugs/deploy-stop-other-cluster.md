# `deploy stop` ended another cluster's processes

- **Found by** reading the code, in an independent test of the fix for `deploy stop` after an edit.
- **Symptom:** with the file of a stopped cluster, it stopped a running one at the same addresses. `deploy start` took those processes as its own.
- **Cause:** an equal `--listen` identified a process.
- **Fix:** it does so only for a process that `deploy start` has marked with the same file and machine.
- **Cost:** none.
- **Test:** `test_stop_leaves_another_cluster_with_the_same_addresses`.
- **Correction,** after an independent test of the fix: after a log rotation, a gateway was left running if 0.2.0 had started it, or if the
  cluster file was named through a symbolic link. The path is now canonical, and an equal address also counts for a process that logs to
  the machine's directory (`test_stop_finds_a_gateway_through_a_symbolic_link_after_a_log_rotation`). A first attempt took any gateway without
  the variable, which a further test showed to stop another cluster's (`test_stop_leaves_a_gateway_that_it_did_not_start`).
