# Updates of some columns

Two jobs that labelled the same records by read-modify-write lost an update in 440 of 1,000 records, and revived erased ones.
`update` assigns columns without a read. It ends the rule that the newest version hides all others, and versions reach a tree out of order:
within a round, in a backfill, and as the copies of a layout change, which have stamp 0.

These options were compared by reasoning; only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where patches are applied | In the merging cursor, so joins, filters, scans and comparisons see whole records | In each reader: every query would carry its own partial record |
| When a merge applies one for good | Below its purge stamp, where it has every version | Whenever it meets a record below the patch: another run may have a version between them |
| What a backfill copies | The resulting records. A patch without an older version stays a patch | All patches: they arrive newest first, and the target may purge one before its record arrives |
| The patch's form | Assignments of bits, bytes and strings by position | Column numbers: nodes would need every schema of the table |
| A key with many patches | Inverse patches lead from the newest record to the older ones, in the memory of the patches. Beyond a limit, a second cursor reads ahead | One record per patch: 1,000 small updates of a large record would take 1 GB |
| A record that would outgrow its limit | The gateway limits each assigned value, so that no sequence of updates can do that | The node ignores the update: it would be lost after its acknowledgement |

A hot key's patches within one batch are combined, since they assign the same columns, but they never replace the insert below them.

## Measurements

Labelling one record in 100, with the method of [range deletions](range-deletions.md#measurements).

| Rows | Acknowledged | Visible | Read-modify-write, acknowledged | DuckDB |
|---|---|---|---|---|
| 10,000 | 0.030 (0.028 to 0.032) | 0.093 (0.086 to 0.101) | 0.111 (0.109 to 0.112) | 0.022 (0.020 to 0.024) |
| 5,000,000 | 0.068 (0.051 to 0.074) | 0.161 (0.136 to 0.173) | 0.432 (0.384 to 0.455) | 0.512 (0.506 to 0.563) |

Without patches, the cursor tests one flag and one kind per entry. `pass_benchmark` shows no cost above the noise of a shared machine. These are nanoseconds per version, as
the best and the worst of six alternating runs. The flood was not run.

| | Flush | Merge | Sweep | Both |
|---|---|---|---|---|
| Before | 117 to 172 | 87 to 120 | 92 to 133 | 132 to 197 |
| After | 115 to 170 | 82 to 113 | 91 to 128 | 134 to 200 |
