# An `execute_many` in a daemon thread prevented the exit

- **Found by** repeated exits, in a test of the fix in `python-pipeline-outlives-client.md`.
- **Symptom.** A daemon thread looped over an endless source. With 0.3.0, none of 18 programs had exited 20 s after their start.
- **Cause.** The pools of `python-after-main-thread.md` never had daemon threads, and this loop kept them busy.
- **Fix.** A pool has daemon threads if its creator is one.
- **Second fix.** The exit still hung if another thread took the first result and then passed the iterator to a daemon thread. A pipeline's pools for
  results and confirmations now always have daemon threads, and the exit handlers wait for their remaining calls.
- **Cost.** Such a loop may get an error during the exit.
- **Tests.** `test_busy_daemon_thread_does_not_prevent_exit`, and
  `test_endless_pipeline_that_moves_to_a_daemon_thread_does_not_prevent_exit`.
