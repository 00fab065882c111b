# A paused coordinator continued its term on a restored etcd

- **Found by** a review of [the rollbacks](../undetectable-rollbacks.md#a-coordinators-memory-goes-back-with-etcd), whose test modelled a virtual machine's snapshot by a pause.
- **Symptom.** The active coordinator and one node were paused, the others saved a batch and stopped, and etcd was restored. The two then exported the table without that batch.
- **Cause.** Only a failed append ended a term, and the restored log accepted the next one.
- **Fix.** A coordinator that has appended nothing for 10 s starts a new term, which needs a fence. The standbys take over after that time in any case.
- **Not chosen.** The takeover timeout of 0.5 s as the limit. A coordinator that is short of CPU time would then end terms that the standbys leave to it.
- **Left.** A shorter pause, and a snapshot of the memory, which takes the monotonic clock back too.
- **Cost.** One fence after a pause of all coordinators, or after an append that takes 10 s.
- **Test.** `RollbackIssueTest.CoordinatorThatWasPausedDuringARestoreExportsNoOldData`.
