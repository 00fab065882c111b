# Atomic batches, added columns and named snapshots

A table and its index by card diverged after 8 of 20 kills of their writer. Adding a column took a copy through the client, which missed
concurrent writes. Finding a day's changes took two full exports. Only the chosen options below were built.

## Atomic batches

| Question | Decision | Alternatives |
|---|---|---|
| Several schemas in one upload | One `DoPut`, with a list of structs per table | One `DoPut` per table: the gateway would keep parts between calls, with a timeout, and both clients would need new retry logic. A struct column per table: every row would carry the other tables' columns as nulls |
| Where the table is recorded | In each segment, if it differs from the batch's | One batch record per table under one sequence number: everything is keyed by that number |
| Order of rows | One table after the other | Interleaved: a round relies on segments with ascending `op_index`, and each table would need its own buffer |
| Queries | Invalid | A result stream and a pin belong to one table |

Four places took a batch's table for that of its segments: the skipping of a dropped table's segments, the wait of an urgent query for its own
table's updates, the placement of a small table, and the sizes in the table's record.

## Added columns

| Encoding | Why not |
|---|---|
| A schema version in each entry | It changes the block format, and the digest of a batch that a session repeats after the change |
| The version from the stamp | Merges reset stamps |
| A flag byte and the value after the other columns | A node that patches a value would need the schema to skip such columns |
| **A length and the value, without trailing nulls** | Chosen. A record without added values has the earlier bytes, so digests match, and `--since` sees no change |

The size on disk of 5 million payments with a random `float32`, after one flush:

| Nulls | Column of `create-table` | Added column |
|---|---|---|
| none | 115.0 MB | 115.4 MB |
| half | 112.7 MB | 119.7 MB |

A stream has one Arrow schema, so the clients state theirs in the ticket, and drop the later columns from an earlier batch's result.

One failure: gateways never learned of the column. Its batch has no operations, so the entry that commits it may also plan and remove it, and
the view's encoder looked for changed tables only among the remaining batches.

## Changes since a snapshot

The first idea was to select the versions with later stamps on the nodes. That is wrong once the snapshot is [frozen](frozen-snapshots.md): the
horizon then passes it, and merges reset stamps and drop tombstones. Keeping them would bring back the cost that freezing has removed. A
comparison on the nodes fails where a range was striped in between, because the two versions of a key are on different nodes.

The gateway therefore reads both pins as it reads any export, and compares bytes. That needs no code on the nodes, but reads the table twice.
Not built: skipping the extents that the frozen snapshot and the tree still share, which would make the cost follow the changes.

A snapshot before and one after a striping, during `bench flood --hot append` on 8 nodes, gave 884,195 inserts and 678,000 deletes. The
first export and those changes restored the second exactly, by DuckDB's `EXCEPT ALL` in both directions.

## Times

`python -m benchmarks.table_changes --stored-bytes`, with 4 nodes, two copies and `--flush-interval 2s`. The cluster, the client and DuckDB shared 4 cores of
a machine with a load average above 100, so the times are rough. Each is the range of 3 runs, in seconds. DuckDB writes one unsorted copy.

| | 10,000 rows | DuckDB | 5,000,000 rows | DuckDB |
|---|---|---|---|---|
| Table and index as two batches | 0.10 to 0.16 | | 2.4 to 2.7 | |
| As one atomic batch | 0.06 to 0.09 | 0.03 to 0.04 | 1.6 to 2.4 | 3.1 to 3.4 |
| `add_column` | 0.02 | under 0.01 | 0.01 to 0.03 | 0.05 to 0.10 |
| `create_snapshot` | 0.02 to 0.03 | | 0.01 to 0.02 | |
| Full export | 0.24 to 0.33 | | 1.4 to 1.5; 110 MB | |
| Export of 1% changes | 0.26 to 0.31 | 0.01 to 0.05 | 1.0 to 1.1; 1.3 MB | 1.7 to 2.1 |

The flood costs no more. The figures are CPU nanoseconds per operation of `bench flood --profile none --records-per-node 500000 --rate 300000 --seconds 15`
on 4 nodes, from the counters of `status`, in alternating runs on the same cores. The machine was shared, so the difference shows no gain.

| | Nodes | Gateways | Coordinators |
|---|---|---|---|
| Before | 2,870; 3,116; 2,824 | 638; 723; 652 | 646; 756; 690 |
| After | 2,689; 2,884; 2,667 | 602; 620; 606 | 636; 654; 628 |
