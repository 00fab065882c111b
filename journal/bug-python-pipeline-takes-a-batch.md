# An ended `execute_many` takes one more batch from its source

- **Found by** an independent test of the clients.
- **Symptom.** The loop ended while the source waited on an empty queue. The next batch left the queue, and was neither
  applied nor acknowledged. A second call with the same generator skipped it, or failed with "generator already executing".
- **Cause.** A thread reads ahead, and is inside the source's `next` when the loop ends.
- **Fix, in part.** What that `next` returns or raises is kept with the generator, and the next call of any method with the
  same generator starts with it. After an error of the submission nothing is kept: the caller is told that no later batch
  was applied, and may repeat them from its own record, which would apply a kept one twice.
- **Open.** The batch still leaves the queue, so a new generator, another consumer or `iter(queue.get, None)` misses it.
  No client can prevent that while it pipelines. To pipeline, it must call `next` before the earlier results have come. It must
  yield those while that call blocks, since the source may be waiting for them. The caller can then end the loop with the call
  outstanding, and Python cannot cancel a call: it is the source's own code that removes the batch.

  | Alternative | Why not |
  |---|---|
  | Raise an asynchronous exception in the thread | Tried. It arrives only after `SimpleQueue.get` has removed the item |
  | Read on the calling thread | Deadlocks the source of `test_execute_many_yields_while_its_source_waits` |
  | Read only when no result is outstanding | That is `execute` in a loop, which exists |
  | Apply the batch | It would overwrite what the program wrote after the loop, which was an earlier bug |
  | Keep the batch for any iterator | Built-in iterators allow no weak reference, so every ended loop would leak a batch |
- **Cost.** A lock for each batch that is read; not measured.
- **Tests.** `test_next_pipeline_gets_the_batch_that_an_ended_one_was_waiting_for` and the two after it in
  `test_python_pipelines.py`. The rest is the expected failure in `test_known_issues_clients.py`.
