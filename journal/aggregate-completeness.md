# Checking that aggregates are complete

## Problem

A shard whose queries reached no node gave a `count` of 782,188 for a million records, and a first load left half of a batch without rows. Both results completed.
The combiner compared a query's parts only with each other, and knew neither its range nor which operations were queries.

## Options

| Option | Detects | Misses |
|---|---|---|
| Require connected intervals | inner gaps | both ends; it is also wrong for stripes, whose intervals are never connected |
| Two flags per part, for a cut lower and upper key | inner gaps and both ends | a whole stripe, or all striped keys of a range |
| The gateway reads the batch's query segments | everything | nothing, but it reads and keeps every query of every batch |
| **Each part names its whole range; the commit counts the queries** | every missing key and query | entries that are lost within one part |

The first three were rejected by reasoning, and not built.

## Decision

A cut range carries its original keys through the tree, and a `kBounds` entry precedes each part. The gateway keeps one of them per query. It derives the expected stored keys
with the functions that route the query, from the batch's layout, and requires the intervals to include them. Parts of a range with a limit now name their intervals too.
`BatchRecord.query_count` must equal the number of rows.

A batch that fails the check is subscribed again. After 8 passes without a new row the stream ends with `refused:`, so that a defect is an error and not a hang.

The cost is two keys per cut range in a node's query buffer and per part on the network, and two per unfinished query in the gateway.

## What it cannot check

- Results without aggregates, in which a miss has no row.
- The number of rows of a batch that was saved before control log version 7.
- That a node has read all records within the interval that it names.
