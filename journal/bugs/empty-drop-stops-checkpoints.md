# On a full disk, a restart ended a node's checkpoints

- **Found by** an independent test of the storage.
- **Symptom.** With a full disk and no spare host, the node was restarted, or an empty table was dropped. The durable round then stood still, and in the end every commit waited with the reason `control_state`.
- **Cause.** The first round of a process drops all keys of other nodes. That was an edit of the manifest even if the tree had none of them. Such a commit could use neither [`commit-state`](node-without-checkpoints-stops-commits.md#without-a-spare-host),
  which takes no edits, nor the reserve, which was only for commits that free extents. It was repeated without end.
- **Fix.** A drop of keys without stored versions makes no edit. Any other drop may use the reserve, even if it removes only range tombstones.
- **Wrong guess.** That a drop which only cuts an extent needs this too. Its test passed without the fix, since a replaced extent counts as freed.
- **Rejected.** Writing the state to `commit-state` before the drop is durable: a backfill of an empty range could then complete over old records. Opening the reserve to all edits: range deletions would use it up, and leave none for a dropped table.
- **Tests.** `RestartsOnAFullDiskDoNotStopCommitsWithoutASpareHost`, `DropOfAnEmptyRangeNeedsNoSpace` and `DropThatFreesNoExtentUsesTheReserve`.
