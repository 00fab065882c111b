# An `execute_many` that ends early left the results of its batches in flight

- **Found by** an independent test of the fix in `python-abandoned-results.md`.
- **Symptom.** After a `break`, `list-pins` shows 3 to 8 unconfirmed results for each loop. They keep old versions for an hour.
- **Cause.** `run_pipeline` cancels the queries of acknowledged batches only. The calls of the batches in flight are cancelled, so the
  client never learns the sequence numbers of those that commit nevertheless.
- **Fix.** The action `cancel` takes a `session`. An `execute_many` that ends early closes its session, after which none of
  its batches can commit, and then cancels by that name. Waiting for the calls instead would let a fault or a blocked
  reader hold up the end of the loop. `release_pins` would not do, because read-only tokens may not call it.
- **Cost.** One more call after an early end, and an optional field in the protocol. After an error in reading a result, the
  batches in flight are not cancelled, because that would also end the result that the error tells the caller to read.
- **Tests.** `test_ended_execute_many_discards_the_results_of_batches_in_flight` and
  `test_read_only_token_cancels_only_its_own_session`.
