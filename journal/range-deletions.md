# Range deletions

Retention and the removal of a merchant read every key into the client and deleted each. `delete_range` and
`expire` are one log entry instead, which every tree must apply to all older versions.

These options were compared by reasoning; only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where a range tombstone is stored | In the run of leaves, so generations, frozen snapshots and runs that are set aside keep their own | Beside the runs: it would have to outlive every generation, and merges could zero no later stamp meanwhile |
| Where it is applied | The merging cursor inserts ordinary tombstones | In the join, the scanner and the writer: three copies of one rule |
| What a backfill copies | Those ordinary tombstones | The range tombstone: the source may purge it during the copy and send a later record with stamp 0, which the target would then delete |

The copies of a layout change arrive late and have stamp 0, so a source with range tombstones waits for them before it serves a backfill.

Sparse passes skip granules, but never a range tombstone: it is in no granule, and the cursor applies it to each version that it does read.
[The bugs](bugs/range-tombstones.md) that were found are listed apart.

## Bounding their memory

A tombstone takes about 300 bytes on each node for each of its ranges there, until the horizon and a leaf merge have passed it.

| Option | Result |
|---|---|
| The node stops taking updates | Rejected. The horizon needs later rounds, and a pin can hold it for days, so one table would stop all others |
| Write them into blocks | Rejected. Every sparse pass would need the blocks before its key in each run |
| The coordinator refuses batches with range deletions while a node reports more than its limit | Chosen. Reports lag, so a batch also waits while 1,000 range deletions are committed and unreported. Above half of the limit, every leaf-parent that can drop one is due |

The limit per batch fell from 10,000 to 1,000, because adding a tombstone took time for each one that it overlapped; see [the later index](range-tombstone-index.md).

## Measurements

`python -m benchmarks.deletions`: 4 nodes of 256 MiB with two copies, the client and DuckDB on the same 4 cores of a shared machine
with a load average near 90. Seconds, as the median and range of three. *Visible* includes a following lookup. DuckDB changes one copy, in its own process.

| | Rows | Acknowledged | Visible | DuckDB |
|---|---|---|---|---|
| `delete_range` of the largest merchant | 10,000 | 0.036 (0.027 to 0.039) | 0.097 (0.094 to 0.109) | 0.005 (0.003 to 0.007) |
| | 5,000,000 | 0.040 (0.029 to 0.057) | 0.112 (0.088 to 0.146) | 0.124 (0.100 to 0.133) |
| `expire` of a tenth | 10,000 | 0.023 (0.022 to 0.024) | 0.081 (0.080 to 0.092) | 0.005 (0.003 to 0.009) |
| | 5,000,000 | 0.040 (0.039 to 0.042) | 0.124 (0.118 to 0.148) | 0.045 (0.025 to 0.050) |
