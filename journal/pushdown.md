# Filters, aggregates and descending ranges

Features moved raw rows through the client: 169 MB for an answer of 1.3 MB. A window before each transaction of a hot
merchant was quadratic, and "the last 10" returned the whole history. [The design](../docs/internals/pushdown.md) computes
them on the nodes.

## Options

These were compared by reasoning, and only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where the request lives | In the subscription, so a result can be read again with other options | In the batch: a new stored format, and `results` could not choose |
| How nothing counts twice | Parts name their intervals; the gateway finds an exact cover, or subscribes again | Numbered attempts: every failure would repeat all of a batch's queries, and correctness would depend on every path that repeats one. Subtracting overlaps: replicas cut at different keys |
| Who combines parts | The gateway, so a plain Flight client gets final rows | The clients: three implementations, and bytes in proportion to the parts |
| More parts than memory | Evict the latest queries, and run the batch again for them | An error: gateways have no disk, and a batch has no small size limit |
| How windows share work | One buffer, visited in Mo's order | Prefix sums: they serve neither distinct counts nor queries with different stamps. A state per open range: rows times ranges |
| Float sums | A fixed-point accumulator of 2,208 bits | Compensated sums: they still depend on the order, and cannot remove a term |
| Descending ranges | Read forward, and keep the last rows | A backward cursor: blocks, read-ahead and the sweep all ascend. A long range is still read whole |

## Wrong guesses

- The first design sent a set of distinct values for each part. A calculation showed 4.5 GB for the 30-day windows of the
  busiest merchant below, whose rows exceed a pass's buffer. Parts now share their cells.
- An overflow was first a `failed:` error. The clients count a stream's messages as progress, and repeated it without end.
- A range with `limit=0` or inverted bounds had no entry, so no node knew that it needs a row. It has one now, which the
  digest omits so that sessions of earlier releases still match.

## Measurements

`benchmarks/fraud_features.py`: four nodes of 256 MiB, their client and DuckDB on the same four cores. Every answer equalled DuckDB's.
The machine was shared, with a load average of about 160 on 32 cores, so CPU time is more reliable than wall time. It includes
all servers but etcd, and the client. Figures are medians of three, in seconds.

| 12 million rows | Queries | Wall | DuckDB | CPU | DuckDB | Received, per answer byte |
|---|---|---|---|---|---|---|
| Merchant features, 10 s after the load | 39,492 | 0.85 | 0.58 | 2.76 | 1.05 | 1.41 |
| The same after 60 s; median of ten | 39,492 | 0.39 | 0.54 | 0.71 | 0.87 | 1.41 |
| Count and sum of the hour before each transaction | 50,000 | 0.63 | 0.10 | 0.48 | 0.13 | 1.51 |
| With distinct cards | 50,000 | 0.62 | 0.21 | 0.51 | 0.23 | 1.40 |
| Count and sum of the 30 days before each transaction | 50,000 | 0.38 | 3.22 | 0.72 | 8.10 | 1.50 |
| With distinct cards | 50,000 | 0.57 | 6.98 | 0.99 | 14.97 | 1.40 |
| Filter on amount and country | 13,164 | 0.39 | 0.36 | 0.82 | 0.46 | 1.13 |
| Last 10 of each merchant | 13,164 | 0.73 | 2.40 | 2.01 | 4.49 | 1.35 |

With 120,000 rows, each job took 0.08 to 0.11 s and DuckDB 0.04 to 0.09 s. Only the first job after the load took 0.28 s.

The goal for merchant features was twice DuckDB's speed. It is missed: they are 1.2 times as cheap in CPU time. Blocks store rows, so a node
decodes every fixed-width column and the lengths of all strings, and merges each record through the cursor.

The first version took 0.9 to 1.3 s of the nodes' CPU time for that job. About 40% was the decoding of blocks, and 35% the pushdown. Three changes
were then made together, and not timed apart: values are decoded without the contents of their strings, 8-byte numbers become cells by one
byte swap, and such cells are hashed as integers.

The flood on two nodes of 128 MiB, at 100,000 operations/s for 20 s, in turn with a build without pushdowns: 186,000, 187,000 and 187,000
operations per CPU-second, against 189,000, 187,000 and 176,000.

## Not done

- Exports are filtered by the gateway, so the nodes still send it every record.
- A descending range with a limit reads its whole range.
- Queries are evicted by position in the batch. If they all share the same cells, that frees little, and the batch takes many passes.
