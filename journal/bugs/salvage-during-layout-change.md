# `--salvage` served ranges that the old copy had only in part

- **Found by** an independent test, once. Reproduced on three real nodes, by pausing the gateways at the start of a striping and copying a node's
  directory. The second and third case below were found by reading, and confirmed in the simulator.
- **Symptom.** After the salvage no shard was unreachable, and an export lacked 13,776 of the 60,000 rows from before the copy.
- **Cause.** A checkpoint took its salvageable ranges from the directory's complete replicas. Three kinds of those are incomplete in the tree:
  1. The target of a striping or unstriping is complete from the start, while its records are still being copied.
  2. The source of a striping gets no more updates. If its keys were later unstriped to the same node, the salvage served it without updates from before the checkpoint.
  3. A former data directory replays rounds in which its replacement had completed a backfill.
- **Fix.** A target is salvageable from the first round that the node finishes with all its copies. The checkpoint lists the unsettled stripings, and a
  reset gives up the sources of those that have settled since. A range is added only if the current directory also has it as complete. The other
  keys stay unreachable. A copy from the middle of a move was already correct, and a split changes no range.
- **Rejected.** Giving up a source at the start of its striping: if the copy finds it damaged, the striping may need its salvage to end.
- **Cost.** One more field in a node's checkpoint, which 0.3.0 ignores.
- **Copies of 0.3.0.** Neither such a copy nor the control state records when a settled change had ended, so no exact fix is possible. A checkpoint
  now has `tracks_layout_changes`. One without it loses every set-aside range that may have been the target of a change: all stripes, and all
  keys if the state does not list every change that was ever made. A checkpoint that the node replays keeps its complete ranges.
- **Cost of that.** A checkpoint of 0.3.1 cannot be told from one of 0.3.0, so its outdated copies lose the same ranges, although they are complete.
- **Also examined.** A report that a salvage had not ended after 28 s. In 4 of 4 runs it ended, after about 0.5 s per shard, because each shard
  has a checkpoint of its own. Keys that cannot be salvaged also stay unreachable.
- **Tests.** `ReturnedCopyTest.SalvageOmitsA*`, `*ReleasedCheckpoint*` and `SalvageIncludesAFilledStripeOfAnUnsettledChange`.
