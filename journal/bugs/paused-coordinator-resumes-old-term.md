# A paused coordinator continued its term on a restored etcd

- **Found by** a review of [the rollbacks](../undetectable-rollbacks.md#a-coordinators-memory-goes-back-with-etcd), whose test modelled a virtual machine's snapshot by a pause.
- **Symptom.** The active coordinator and one node were paused, the others saved a batch and stopped, and etcd was restored. The two then exported the table without that batch.
- **Cause.** Only a failed append ended a term, and the restored log accepted the next one.
- **Fix.** A coordinator that has appended nothing for 10 s starts a new term, which needs a fence. The standbys take over after that time in any case.
- **Not chosen.** The takeover timeout of 0.5 s as the limit. A coordinator that is short of CPU time would then end terms that the standbys leave to it.
- **Cost.** One fence after a pause of all coordinators, or after an append that takes 10 s.
- **Test.** `RollbackIssueTest.CoordinatorThatWasPausedDuringARestoreExportsNoOldData`.

## A pause of under 10 s

- **Fix.** After a suspension of 1 s, the requests that need a fence wait, and the holder set stays as it is, until admitted nodes have reported the next entry and the others could not have completed a fence.
  A node that has fenced a later term accepts no such entry. After 10 s the term ends, so that `status` and the recovery treat the case like any takeover.
- **Not chosen.** A new term at once. Its fence needs all but R − 1 hosts, whereas R hosts, or half of all, suffice here.
- **Cost.** Requests wait for one report after such a pause. With fewer hosts, as with one of three, the pause stops the service as a takeover would.
- **Tests.** `CoordinatorThatWasPausedBrieflyDuringARestoreExportsNoOldData`, which fails without the fix, `BrieflySuspendedCoordinatorServesWhileTwoOfFourHostsAreDown` and `LaterTermIsExcludedExactlyIfEveryFenceIncludesAWitness`.
  `PausedActiveCoordinatorCommitsNothingToAnOldLog` now hides the pause from the coordinator, so that it still reaches the nodes' check of the term.

## Memory that goes back (open)

A snapshot of the memory takes the monotonic clock back too, so the coordinator notices no pause. A prototype made every export wait for the same reports. `CoordinatorWhoseMemoryGoesBackWithTheLogExportsNoOldData` then
exported nothing, but no export began in `ExportWithOneHostTest` either: an operator could not save the data of the last host. It was reverted. Nor would it help if the same term had continued before the rollback.
A pause of under 1 s is not noticed either, but a takeover, a batch and a restore of etcd would have to fit into it. With one copy, a commit whose append was under way at the pause is not held.
