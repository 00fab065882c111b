# A test of etcd's rebuild aborted now and then

- **Found by** a full CI run, in `FaultScheduleTest.KillsAtEveryStepOfARebuildLoseNothing`. Its output was lost, so that this cause was that run's is inferred.
- **Symptom.** The test restarts a member, and aborts because its `LOCK` "is locked by another process".
- **Cause.** The tests run three supervisors in one process. When one forks to start etcd, the child holds copies of the others' locks and listening sockets until it
  closes them. On a loaded machine, another supervisor can stop and start again before that. A coordinator has one supervisor, which lasts as long as its process.
- **Reproduction.** 24 runs, 12 at a time on 2 cores, passed. With a preloaded `setsid` that sleeps for 50 ms, 14 of 24 runs aborted, and with the fix 0 of 54.
- **Fix.** `EtcdCluster::Kill` returns once the supervisor's lock and port are free, as they are after a process has exited. The start must still succeed at its first attempt.
- **Cost.** None; the product is unchanged.
- **Test.** `MemberSupervisorTest.KilledMemberRestartsAlthoughAChildInheritedItsDescriptors`.
