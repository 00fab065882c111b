# An iterable that waits for its own batch deadlocks without `yield None`

- **Found by** the redesign in [python-calling-thread.md](../python-calling-thread.md), as one of its costs.
- **Symptom.** A generator that blocks until `on_acknowledgement` or the loop's body has seen its last batch never continues.
- **Cause.** All of the caller's code runs on the calling thread, one piece at a time, and the generator holds that thread.
- **Open.** The client cannot know beforehand whether an iterable will block. Two changes of `_source_loop.py` were built and reverted:

  | Attempt | What showed it to be wrong |
  |---|---|
  | Deliver each batch before the iterable resumes | It passes the test below, but ends all pipelining. On a loaded machine, 40 lookups from a generator took 2.50, 1.76 and 2.02 s instead of 0.46, 0.42 and 0.62 s |
  | Advance the iterable on a second thread, and deliver meanwhile | SQLite refuses that thread. `test_consumer_may_share_a_connection_with_the_readers` and `test_all_code_of_the_caller_runs_on_the_calling_thread` fail for all three methods |

- **Test.** `test_iterable_may_wait_for_its_own_batch_without_yielding_none`, expected to fail. The same file has the expected failures of
  an exit during a dataset scan, which aborted in 3 of 3 runs without any call of buftree, and of [DuckDB's 32-bit deltas](duckdb-32-bit-deltas.md).
