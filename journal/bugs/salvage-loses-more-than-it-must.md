# A salvage lost more than it had to, and more than the operator had accepted

- **Found by** going through what a salvage of an outdated copy loses, which had been a known issue without any attempt.

Let C be the stamp of the outdated checkpoint, and B the stamp at which the refill began. The old copy has the updates below C, and the live tree those from B on.

| What was lost | Did the cluster still know it? | Outcome |
|---|---|---|
| Keys that the refill had already copied, in a shard that it had not finished | Yes, in the node's own tree | Fixed |
| Everything, if `--salvage` had been left on and the source was only down | Yes, on the source | Fixed |
| Later updates, by following the manual's advice | The operator did | Fixed |
| The updates in [C, B) of the other keys | No | [Cannot be fixed](#what-remains) |

## Copied keys

- **Symptom.** Of 687 deletes that a refill had received the effect of, 215 were undone by the salvage.
- **Cause.** A copy whose source went down was abandoned as a whole. The salvage then added the old versions to keys that were already exact, and the source had purged their tombstones.
- **Fix.** When no source is left, the copy completes the keys that it has, as it does on a full disk. They are reachable without a salvage, also for a node that started empty.
- **Cost.** Up to four more shards per node and outage of a source. The progress is only in memory, so a node that restarts before the source is declared down still loses it.
- **Test.** `OutdatedSalvageTest.KeysThatTheRefillHasCopiedStayExact`.

## An option that was left on

- **Symptom.** A node that still had `--salvage` restarted during a later refill, while the source was down for 90 s. It served its outdated copy, and the intact one was discarded on its return.
- **Cause.** Every start with the option counted as the operator's decision.
- **Fix.** The checkpoint records that the option has been used, until a start without it. Further starts with it salvage nothing, and log why.
- **Rejected.** Requiring that the source is drained, as the comparison of replicas does: a cluster of two hosts refuses that drain.
- **Cost.** An operator who has tried too early needs two more restarts instead of one.
- **Tests.** `OptionThatWasNeverRemovedDiscardsNoCopy` and `OptionActsAgainAfterAStartWithoutIt`.

## Which batches

- **Symptom.** The manual said to submit the lost batches again. Nothing named them, and `status` did not say whether the copy was outdated or only damaged, which loses nothing.
  Submitting only the lost ones also overwrites the later updates of their keys.
- **Fix.** The checkpoint has the last batch that it includes. `status` names the next one before the decision, and the log at the salvage. The advice is to submit all from there on.
- **Test.** `StatusNamesTheFirstMissingBatchUntilTheCopyIsReplaced`.

## What remains

An update in [C, B) was on the node's current directory, which the old one has replaced, on the source, and in segments. A segment is deleted once both replicas have it in a checkpoint.
Take two executions whose batches in [C, B) differ only in the values of keys that have not been copied. After both directories are gone, all remaining bytes are equal except for a
session's digests. No design can return the right values in both, so it can refuse, as the cluster does without the option, or serve the old ones on request. The faults
exceed [the promises](../../docs/faults.md#the-promises), which allow one destroyed host with two copies.

Replaying the segments that are still retained was considered and not built. A node is reset because the round after its checkpoint is no longer retained, so the replay leaves a gap, and the
operator has to submit the same batches. The exception is a directory that is within the retained rounds and is reset only because it lacks a backfill. The log moves on within a
flush interval of the reset, so the source would also have to be lost in that time.

`SalvageOfAnOutdatedCopyBringsBackNoDeletedRecord` shows the remaining case.
