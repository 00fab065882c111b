# An ended `execute_many` takes one more batch from its source

- **Found by** an independent test of the clients.
- **Symptom.** The loop ended while the source waited on an empty queue. The next batch left the queue, and was neither
  applied nor acknowledged. A second call with the same generator skipped it, or failed with "generator already executing".
- **Cause.** A thread reads ahead, and is inside the source's `next` when the loop ends.
- **Failed attempt, undone.** What that `next` returned was kept with the generator, for the next call with the same generator. An independent
  test found two faults. After an error, the second call waited for the old thread instead of failing, and ended normally without the batch
  that this thread discarded. And if the caller read the generator itself in between, the kept batch overwrote later ones. Nothing
  tells that a generator has advanced, so the batch is discarded again.
- **Open.** The batch leaves the queue, so every later consumer misses it.
  No client can prevent that while it pipelines. To pipeline, it must call `next` before the earlier results have come. It must
  yield those while that call blocks, since the source may be waiting for them. The caller can then end the loop with the call
  outstanding, and Python cannot cancel a call: it is the source's own code that removes the batch.

  | Alternative | Why not |
  |---|---|
  | Raise an asynchronous exception in the thread | Tried. It arrives only after `SimpleQueue.get` has removed the item |
  | Read on the calling thread | Both releases document another thread. It withholds a saved batch's result for as long as a queue is empty, and deadlocks the source of `test_execute_many_yields_while_its_source_waits` |
  | Read ahead only if the source is ready | An iterator cannot be asked; a ready and a blocking one are equal until `next` is called |
  | End the loop only once `next` returns | A `break` or an error would block for as long as the queue is empty |
  | Read only when no result is outstanding | That is `execute` in a loop, which exists |
  | Apply the batch | It would overwrite what the program wrote after the loop, which was an earlier bug |
- **Tests.** The expected failure in `test_known_issues_clients.py`. `test_generator_that_a_failed_pipeline_is_reading_is_refused` and
  `test_batch_that_an_ended_pipeline_took_is_not_applied_after_later_ones` show the faults of the attempt.

Superseded by [a redesign](../python-calling-thread.md), whose tests replace the expected failure.
