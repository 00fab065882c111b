# The test of windows sent its deletes to a table without a name

- **Found by** the C++ tests, after atomic batches and aggregates were merged.
- **Symptom.** Both policies of `PushdownTest.WindowsAreExactAfterFailovers` used up the 100 attempts of `SubmitUntilSaved` for each batch,
  and the history reported `table '' does not exist`.
- **Cause.** The test built its deletes positionally, as `Operation{kDelete, key}`. Atomic batches added `further_table` as the second field,
  so the key became a table's name. The simulated client then sent an atomic batch whose second table had the empty name of the last
  operation, and the cluster rightly rejected it as invalid. No window was queried and no result was wrong.
- **Wrong guess.** That aggregates subscribe again without end after a failover, and that later commits only changed the trace.
- **Fix.** The test uses designated initializers. Its limits, workload and seed are unchanged.
- **Cost.** None.
- **Test.** With only that initializer reverted, both policies fail with the same messages. With it, both pass for each of the seeds 1 to 20.
