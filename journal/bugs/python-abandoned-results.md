# An `execute_many` that ended early left results unconfirmed

**Found.** By reading. The results of up to 1,024 batches that were saved ahead of the loop kept old versions
for an hour, and the caller did not know their sequence numbers.

**Cause.** Only yielded results were confirmed.

**Fix.** Ending the loop cancels the queries of the acknowledged batches that it has not reached.
`execute_resumable` keeps them for its repetition.

**Cost.** One call at the end. `python-results-in-flight.md` covers the batches in flight.

**Test.** `test_ended_execute_many_discards_the_results_that_it_has_not_yielded`.
