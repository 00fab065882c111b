# Range deletions

Retention and the removal of a merchant read every key into the client and deleted each. `delete_range` and
`expire` are one log entry instead, which every tree must apply to all older versions.

These options were compared by reasoning. None has been timed.

| Question | Chosen | Rejected |
|---|---|---|
| Where a range tombstone is stored | In the run of leaves, so generations, frozen snapshots and runs that are set aside keep their own | Beside the runs: it would have to outlive every generation, and merges could zero no later stamp meanwhile |
| Where it is applied | The merging cursor inserts ordinary tombstones | In the join, the scanner and the writer: three copies of one rule |
| What a backfill copies | Those ordinary tombstones | The range tombstone: the source may purge it during the copy and send a later record with stamp 0, which the target would then delete |

The copies of a layout change arrive late and have stamp 0, so a source with range tombstones waits for them before it serves a backfill.
