# `deploy stop` left processes running after an edit of the cluster file

- **Found by** an independent test of the operator's tools.
- **Symptom:** after a change of a gateway's `port`, `deploy stop` exited with 0 and the gateway ran on.
  `listen`, `directory` and `directories` did the same.
- **Cause:** a process was recognized by the first argument that the edited file gave it.
- **Fix:** it is recognized by its directory, its listen address, or the log file that `deploy start`
  gave it. A second independent test showed that this missed a process that was deleted from the file, or
  whose directory and address had both changed. `deploy start` now also marks its processes with the
  machine's name and the file's path, in their environment, and `deploy stop` ends all that have the mark.
- **Cost:** none.
- **Test:** `test_stop_finds_processes_after_an_edit` in `tests/cluster/test_deployment.py`.
