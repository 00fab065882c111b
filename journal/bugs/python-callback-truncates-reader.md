# `on_acknowledgement` truncated the iterable's next reader

- **Found by** an independent test of the clients.
- **Symptom.** The iterable yielded a table and then a DuckDB reader, and the callback recorded progress through the same connection. The second batch
  was acknowledged with 0 of 1,000,000 rows.
- **Cause.** The callback runs in another thread while the iterable opens its next reader. That also held after a batch that was in flight alone, since
  the iterable was resumed before the callback began.
- **Partial fix.** After a reader or function, or with `max_in_flight=1`, the iterable waits for the callback. The wait ends after 5 s, and is not repeated
  in that call, because the callback may need a lock that the suspended generator holds.
- **Cost.** Such a program takes 5 s longer for each call.
- **Open.** The reported case, after a pipelined table. The reader is open before the client learns that the next batch is one. These were considered, but not built:

  | Alternative | Why not |
  |---|---|
  | Resume the iterable only after every callback | No tables would be pipelined, against the promise of `max_in_flight` |
  | Run no callback while the iterable runs | The documented acknowledgements during a blocked source would stop, and `test_submit_many_acknowledges_while_its_source_waits` deadlock |
  | Refuse a reader that was opened during a callback | It would refuse programs that share no connection |
- **Tests.** `test_iterable_is_resumed_after_the_callback_of_a_batch_that_was_in_flight_alone`, `test_callback_may_wait_for_a_lock_of_the_iterable`, and the
  expected failure `test_callback_of_a_table_does_not_truncate_the_next_reader`.

Superseded by [a redesign](../python-calling-thread.md), whose tests replace the expected failure.
