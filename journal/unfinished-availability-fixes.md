# Unfinished availability fixes

`unfinished-availability-fixes.patch` has two fixes with their tests and journal files. Their own simulator and cluster tests passed, but neither the full
suite nor an independent test has run on them, and the patch conflicts with later commits.

- Queries are refused while an unreachable segment blocks their results.
- Every gateway probes a node once one gateway cannot reach it.

It also has the expected failures and the journal entries of two open bugs: a slow link refuses large batches, and limited ranges over deleted keys
take more than linear time.
