# Sparse passes

## Problem

On a node of 500 MiB, 2,000 lookups beside updates read 912 MB and took 5.3 s. Slices had no filters, so the lookups read all of
them. The sweep ran one pass with one request in flight, and paused for three quarters of the time. After each pass the dispatcher visited every extent.

## Design

[The manual](../docs/internals/tree.md#sparse-passes) has the rules. The rejected options were compared by reasoning.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Filters | One per granule, in the index | One per extent: every clipped part would keep and store all of it |
| Where they act | `Seek` skips unselected granules, and `Next` never does | Removing granules from the snapshot: a range with a limit has no known end |
| Reads in flight | Linux AIO, with plain reads as the fallback | io_uring: containers commonly forbid it |
| When not to pause | By the arrival rate of queries | By the number that wait: after one delay they are dense, the sweep pauses, and they stay dense |
| Which trees | From 160 MiB, with cheap requests | All: a node of 256 MiB needs that memory for the reads of its passes |

A probe took 26 to 32 µs of CPU time and 19 KB in the batches of 20,000 below, and a dense pass takes about 1 ns per byte. The scheduler assumes 40 µs.
Runs keep prefix sums of their bytes, so an estimate takes logarithmic time. That change was not measured by itself.

## Lookups beside updates

One node with 500 MiB and 6 threads has 54 million records of the flood: 2.8 GB of leaves, and 0.85 GB of slices from overwriting a quarter.
Each row is one run on four cores of a shared machine, and adds to the previous one. A C++ client made these runs. `benchmarks.sparse_lookups` has the same
steps with other records, and read 17 KB per lookup on 10 million of them.

| Change | 2,000 lookups | Requests | 20,000 lookups |
|---|---|---|---|
| None | 912 MB, 5.30 s | 7,897 | 1,634 MB, 15.12 s |
| No pauses, parallel passes, batched reads | 728 MB, 0.55 s | 31,603 | 1,404 MB, 0.86 s |
| Filters of 10 bits per entry | 84 MB, 0.09 s | 4,255 | 743 MB, 0.41 s |
| 14 bits | 60 MB, 0.08 s | 2,644 | 584 MB, 0.47 s |
| Filters do not count against the granules' budget (shipped) | 38 MB, 0.07 s | 2,678 | 378 MB, 0.38 s |
| Instead of the previous row, blocks of half the size (not shipped) | 26 MB, 0.08 s | 2,802 | 253 MB, 0.31 s |

The goal was 6.8 KB per lookup, and the result is 19 KB. A leaf block has about 12 KB, and its request 4 KB more for alignment. The goal needs
aligned blocks of 4 KiB. Smaller blocks were left out because text already takes 90 B per record at 32 KiB, against 63 B at 256 KiB.

## A flood on one node

`bench flood --profile none --records-per-node 36000000 --rate 87000 --batch-size 10000 --warmup-seconds 60 --seconds 30`, against one node with 2 GiB
and 8 threads. The table is a seventh of the intended size, and the cache holds much of it. One run each.

| | Delay p50, p99 | Read, written per operation | Node's cores |
|---|---|---|---|
| Before | 7.95, 8.47 s | 2,061, 59 B | 0.26 |
| Sparse passes with blocks of half the size, and merges as before | 0.08, 1.88 s | 3,539, 518 B | 1.15 |
| Shipped: no merge in a pass, and merges take a quarter of the passes | 0.10, 0.22 s | 5,298, 81 B | 1.16 |

So a delay that is 39 times shorter costs 4.5 times the CPU time on this table. The cause of the 518 B was not found.

A dense flood still paces its sweep, but builds filters that it does not use. With 1 GiB, 12 million records and 600,000 operations/s, the node took 21.7 s
of CPU time in 40 s, against 18.2 s before. That is one run each, of about one cycle, in which 657,500 and 475,000 operations/s completed. It does not
separate the filters' cost from the sweep's phase.

## Wrong guess

Filters first shared one budget with the granules. The slices of a load probably filled it, so that leaves were written with granules of two blocks, and kept
them: a request had 25 KB. With a budget of their own it has 15 KB.
