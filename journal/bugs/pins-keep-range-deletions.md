# A ninth pin, or a pin before a striping, kept range deletions in memory

- **Found by** an independent test of [the earlier fix](snapshot-blocks-range-deletions.md), and by listing what else one table's pin holds back.
- **Symptom.** With nine pins on a table, or a snapshot that did not fit above the disk reserve, every table refused `delete_range` and `expire` until a pin ended.
  A long `--history-retention` had the same effect.
- **Cause.** A merge removed a range tombstone only below the horizon. Freezing a snapshot moved the horizon, but has limits of its own.
- **Fix.** A leaf merge already wrote an ordinary tombstone for each version that a range tombstone deletes. If it has all earlier versions of its keys, and no further one can arrive, it now
  removes the range tombstone above the horizon too. From half of their memory on, such merges are due. The rule that froze a snapshot for their sake is gone.
- **A second cause.** "No further one can arrive" is the node's complete stamp, which stayed at the oldest unsettled layout change of any table. A pin keeps the later changes of its table unsettled,
  so it also stopped the merges past the horizon of all other tables. A change now holds that stamp only until the common horizon has passed it and its last copy is durable.
- **A third one.** Once the generations' copies of range tombstones took half of the limit, which a pin can make permanent, no merge passed the horizon. That now applies only to keys with range tombstones.
- **Cost.** Until the pin ends, each deleted record takes a tombstone on disk, and its leaves are written twice. The memory returns only after the node's next checkpoint.
- **Tests.** `PinnedTombstonesTest`, `test_memory_of_range_deletions_returns_beside_ten_exports` and `test_memory_of_range_deletions_returns_within_the_history`.
  `test_range_deletions_are_refused_until_their_memory_returns` had relied on the history to hold the memory, and now delays the checkpoint instead.
