# A paused gateway verified an old copy of the control log

- **Found by** an independent test of the operator's tools.
- **Symptom.** A gateway was paused from before the coordinators' directories were copied until after their restore, and the nodes that had seen later batches were down.
  A table was missing, and a sequence number was acknowledged twice.
- **Cause.** `LogVerifier` took any process that was older than the coordinators to have followed the log to its end.
- **Fix.** For a store that is known to be a copy, only the nodes count.
- **Cost.** After the coordinators' directories are copied or moved to another disk, every node must have started, even if other processes kept running.
- **Test.** `RestoredLogTest.RunningProcessesDoNotVerifyACopy`.

## A paused coordinator served the copy

- **Found by** an independent test of that fix.
- **Symptom.** The same, if one coordinator was paused and cut off since before the copy, and the other two were restored.
- **Cause.** A coordinator judges the store's origin once, at its start, and begins no verification once it has followed the log.
- **A first fix was reverted** (deabc7a, 72f3f3a). A coordinator that had trusted the log exited once its supervisor saw that the directories depend on a copy.
  That worked for a paused standby. It failed for the active coordinator in 5 of 5 runs of an independent test: from the code, the restored ones follow it, take the log
  as verified, and no longer report their copies. And in a full CI run it stopped a coordinator of a copied cluster that had just started, and had become active before its etcd.
- **What a fix needs.** A coordinator must tell a term in the copy from one that began after the restore.
- **Lead.** With copies taken from running coordinators, a sequence number repeated in 1 of 3 runs although the third coordinator had been restarted. A coordinator can become
  active before its supervisor has judged the store. That was not reproduced with consistent copies.
- **Fix.** [Every term is fenced on the nodes](../term-fence.md), which also replaced the fix and the test above.
- **Tests.** `RestoredLogTest.PausedActiveCoordinatorCommitsNothingToAnOldLog`, `PausedStandbyDoesNotVerifyAnOldLog` and `TakeoverWithoutTwoHostsWaitsForOneOfThem`.
