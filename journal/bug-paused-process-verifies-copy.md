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
- **Fix.** Before a quorum forms, the running member sees every directory. If they depend on a copy, its coordinator exits, and waits for the nodes at its next start.
- **A failed attempt** checked only after etcd had stopped. Its test failed in a full CI run, in which the two copies had formed a quorum by then.
- **Not chosen.** Verifying again in the running process. It would have to end its term, and to tell a term in the copy from one that began afterwards.
- **Cost.** That coordinator must be started again, which its systemd unit does.
- **Open.** An independent test found that this fails if the paused coordinator was the active one, in 5 of 5 runs. From the code, the restored ones follow it before etcd has
  a quorum, take the log as verified, and no longer report their copies. A standby would have to tell a term that began after its start from an older one.
  `RestoredLogTest.ActiveCoordinatorDoesNotVerifyACopy` has the expected failure.
- **Lead.** With copies taken from running coordinators, a sequence number repeated in 1 of 3 runs although the third coordinator had been restarted. A coordinator can become
  active before its supervisor has judged the store. That was not reproduced with consistent copies.
- **Test.** `MemberSupervisorTest.RunningMemberMustRestartOnceBothOthersAreCopies`.
