# An `execute_many` that ends early leaves the results of its batches in flight

- **Found by** an independent test of the fix in `bug-python-abandoned-results.md`.
- **Symptom.** After a `break`, `list-pins` shows 3 to 8 unconfirmed results for each loop. They keep old versions for an hour.
- **Cause.** `run_pipeline` cancels the queries of acknowledged batches only. The calls of the batches in flight are cancelled, so the
  client never learns the sequence numbers of those that commit nevertheless.
- **Fix.** Open; none was attempted. The client would have to wait for those calls, which lets a fault block the end of the loop, or the
  cluster would have to cancel queries by session.
- **Test.** `tests/cluster/test_known_issues_pipelines.py`, expected to fail.
