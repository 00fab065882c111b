# The directory lost or spread the mark of a damaged last copy

**Found by** an independent reading of the directory, and confirmed by the test below.

**Symptom.** Damage in the middle of a shard did not show in `damaged_shard_count`, and the replica still
counted as a copy. Damage at its start marked the whole shard.

**Cause.** The directory joined neighbouring shards with the same nodes, and kept the left one's marks.

**Fix.** Shards are joined only if their marks are equal too. Only entries of version 3 set marks.

**Cost.** Up to two more shards per damaged range, until it is repaired or its node restarts.

**Test.** `CopyCountTest.DamageMarkCoversExactlyTheReportedKeys`.
