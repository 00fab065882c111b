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

