# A paused gateway verified an old copy of the control log

- **Found by** an independent test of the operator's tools.
- **Symptom.** A gateway was paused from before the coordinators' directories were copied until after their restore, and the nodes that had seen later batches were down.
  A table was missing, and a sequence number was acknowledged twice.
- **Cause.** `LogVerifier` took any process that was older than the coordinators to have followed the log to its end.
- **Fix.** For a store that is known to be a copy, only the nodes count.
- **Cost.** After the coordinators' directories are copied or moved to another disk, every node must have started, even if other processes kept running.
- **Test.** `RestoredLogTest.RunningProcessesDoNotVerifyACopy`.
