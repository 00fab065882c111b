# A copy from before a salvage changed the rows of later sequence numbers

The salvage of an outdated copy changes a table's contents. The copies that it replaces have every batch, and still differ from those contents. They had two ways back.

## A second salvage

- **Found by** an independent test of the operator's tools.
- **Symptom.** The lost source returned, set its discarded copy aside, and salvaged it when the other node was lost. `export --at` a snapshot had 100,000 rows before and 99,063 after, and `--since` had no changes.
- **Cause.** A copy that had missed no round counted as exact from its merged horizon on.
- **Fix.** A copy is proven only if no earlier salvage has raised its table's `min_read_stamp`. Otherwise the salvage ends all pins and takes a sequence number. The node decides this together with the salvage, in one checkpoint.
- **Rejected.** Deciding in the control log: a salvage has one entry per shard, and the first would count against the others. Following the complete replicas from round to round: a node that restarts may lack the previous round's directory.
- **Cost.** In a table that has been salvaged before, the salvage of a damaged copy loses the snapshots that it could have kept.
- **Test.** `SalvagedHistoryTest.CopyThatASalvageHasDiscardedEndsTheLaterPins`.

## A former data directory

- **Found by** reading the other transitions that make a replica complete.
- **Symptom.** With three copies, a node started on an empty directory, another one salvaged, and the real directory returned. Two exports of one sequence number then differed.
- **Cause.** The salvage discarded the other replicas, but not the complete ranges that the control state remembers for former directories.
- **Fix.** It removes its keys from those too, from version 9 of the control log. The directory's copy is set aside and refilled.
- **Test.** `SalvageTest.FormerDirectoryDoesNotReplaceASalvagedCopy`.

## What the operator was told

- **Found by** the same test of the operator's tools, by reading.
- An outdated copy without any versions can be salvaged, but `status` and the log named no missing sequence number for it. They do now: `SalvageTest.StatusNamesTheFirstMissingBatchOfAnEmptyCopy`.
- The advice to submit the batches again did not ask for a new session. The old one skips them as committed.
