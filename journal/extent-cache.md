# Using spare memory

## Problem

A node with 4 GiB read as much as one with 256 MiB, and wrote more: 366 and 100 B per operation against 305 and 75.
The same 2,000 lookups in a table of under 1 GiB read 132 MB every time. Every share of the tree's memory grew with the
budget, although nothing could use it. Flushes were cut at 22 s whatever the memory. And a tree counted as idle, and so merged
at a ratio of 1/16, unless its updates filled that large share within a minute.

## What is spare

| Option | Verdict |
|---|---|
| A fixed share, such as half of the memory above 256 MiB | Right for a table of twice the memory. At 60 times the memory it halves the runs, which doubles the slices per pass, to cache under 1% of the data |
| **What updates and passes do not need for the stored bytes** | Chosen. The slices per pass are about the stored bytes over the working memory. A sixteenth keeps them at a quarter of the standard run's |

A twentieth always stays spare, so that small tables are cached beside a huge one. The idle threshold follows the working
memory, and stops at 256 MiB per minute.

## What is kept

| Question | Chosen | Rejected, and why |
|---|---|---|
| Replacement | A fixed set within each rank | Least recently used: a cyclic sweep of more than the cache has no hits |
| Lookup | A weak pointer in the extent, which its clipped parts inherit | A map by file offset: the pages of a partly replaced extent are reused, so each allocation would have to invalidate |
| When a copy is dropped | Once per tick, if no run has its extent | When its pages are released: a generation keeps them for a cycle, and almost nothing reads it |
| Filling | From the write's buffer, and in the background after a miss | Reading the whole extent at the miss: a lookup would wait for 1 MiB instead of a granule |
| Loading under a flood | Only small tables | All: a leaf is replaced after about two sweeps, so its load saves about what it costs |

Writes are admitted whenever there is space, and ranked at the next tick, which evicts until a thirty-second is free. That keeps
the ranking out of the write path.

## Flushes

The interval grows with the working memory, but only fourfold. The log, the rounds in the control state and the replay after a
restart all grow with it, and the second tier of [merges](large-trees.md) bounds the cost of smaller runs.

A flush divides the keys at quantiles of the memory buffer, and each range advances by itself into the same run. Its gain in wall
time was not measured, for lack of an idle machine. `MatchesModelWithACacheAndParallelFlushes` checks the results.

## Measurements

One real node with 4 GiB and 20 million records, at 200,000 operations/s: `benchmarks.node_scaling --cores 1 --gateways 1 --rate 200000
--seconds 20 --records 20000000 --memory 4GiB`. One run each, on a loaded machine.

| | Read per operation | Written | Peak memory |
|---|---|---|---|
| Before | 442 B | 97 B | 1,159 MiB |
| After | 17 B | 74 B | 1,900 MiB |

With 1 GiB and 12 million records the peak was 501 MiB. On a table that no merge changes,
`EverySweepOfALargerTableSavesTheSizeOfTheCache` requires each sweep to save 90% of the cache's size.

`tree_model --nodes 1 --tree-memory 2233MiB --rate 175000` is a node with 4 GiB whose tree has 6.4 GB. Its cache holds 1,234 MB.
Reads fell from 28.5 to 22.1 MB/s, and writes stayed at 31 MB/s. Over a result delay of 150 s that is 960 MB, or 78% of the cache.
The cycle is not fixed, though: a sweep with spare time starts again sooner. The hits per cycle were not counted.
