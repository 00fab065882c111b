# Purge

On an idle cluster, all 20 deleted test values were still in `tree-data` after 17 minutes, and nothing bounded that delay. An erasure
needs a point after which no disk has them.

| Where a removed value can be | How the purge ends that |
|---|---|
| The table's leaves and slices | A leaf merge of each leaf-parent, which counts only if its purge stamp has reached the purge's |
| An extent of another table, also of a generation, in a block or page that it shares with a clipped part | Each extent records the tables that it was written with. Those that include this one are rewritten alone |
| Frozen snapshots, quarantined runs, open scans, uncommitted edits | The data file counts the objects of each write. The purge waits until none of those writes has one, then for the hole punches and a sync |
| The old layout of a striped range, which gets no later deletes | It waits until the change has settled and a round has dropped those keys |
| A log file, in which dead segments stay beside live ones | Once every tree has the earlier batches, the log seals its file, and the purge waits for the deletion of all that exist |
| The result spool; a damaged tree | It waits until the spool has been empty, and until the tree is replaced |

| Question | Chosen | Rejected |
|---|---|---|
| Its state | None that is durable. The client polls, and each poll starts the purge on any node that lacks it | A record in the control log: it saves only the repeated merges after a restart |
| The history of `export --at`, which holds the horizon for 10 minutes | The coordinator lowers the retention to its guaranteed 30 s, for all tables | A horizon per table above the common one: every invariant assumes that tables only lag it |
| Other tables' extents | Rewrite those that shared a write | Rewrite the whole tree; or only the neighbors in key order, which misses a clip that a newer extent separates from the table |

The first version only waited for generations. In simulator seed 189 an unconfirmed result of another table kept one, and the purge never
ended although it named no obstacle. It now merges those keys at their horizon, which replaces the generation.

## Measurements

After an update, a `delete_range` and an `expire`, with the method of [range deletions](range-deletions.md#measurements) and `--history-retention 1s`.
The default adds up to 30 s. DuckDB's `CHECKPOINT` is the nearest operation, and promises no erasure.

| Rows | `purge` | `CHECKPOINT` |
|---|---|---|
| 10,000 | 1.55 (1.55 to 1.56) | 0.027 (0.024 to 0.043) |
| 5,000,000 | 4.11 (3.70 to 4.15) | 0.114 (0.089 to 0.140) |
