# An iterable that waits for its own batch deadlocks without `yield None`

- **Found by** the redesign in [python-calling-thread.md](../python-calling-thread.md), as one of its costs.
- **Symptom.** A generator that blocks until `on_acknowledgement` or the loop's body has seen its last batch never continues.
- **Cause.** All of the caller's code runs on the calling thread, one piece at a time, and the generator holds that thread.
- **Open.** No code was tried. Delivering meanwhile needs a second thread, which is how shared connections lost rows before that redesign.
  Waiting for each batch before the iterable resumes ends all pipelining, and the client cannot know beforehand whether an iterable will block.
- **Test.** `test_iterable_may_wait_for_its_own_batch_without_yielding_none`, expected to fail. The same file has the expected failures of
  an exit during a dataset scan, which aborted in 3 of 3 runs without any call of buftree, and of [DuckDB's 32-bit deltas](duckdb-32-bit-deltas.md).
