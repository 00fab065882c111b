# Striping a severe hot range once and early

## Problem

A hot range was spread after 102 MiB on one node, however severe. Up to a third of its samples was trimmed at each end, so adjacent hot merchants
were divided. The copy then ran behind a late sweep, one segment per round, and results waited for it.

## Measurements

`python -m benchmarks.node_balance --scenarios hot --nodes 16 --records-per-node 40000 --hot-rate 2000 --seconds 70 --cooling-bytes-per-node=1GiB
--round-bytes-per-node=512KiB --disk-bandwidth=1MiB`, seeds 201 to 203. The builds of each seed ran at the same time, on four cores of a shared machine. Every row was right.

| Build | Fullest over the mean | Result delay p99, s | Copy, s | Moves |
|---|---|---|---|---|
| 0.4.0 | 1.87, 1.99, 2.19 | 64, 92, 41 | 41, 8; the third scattered | 88, 72, 52 |
| Early and whole, with the final placement | 1.13, 1.14, 1.14 | 21, 21, 19 | 0, 0, 0 | 6, 6, 6 |
| Also the faster copy | 1.13, 1.14, 1.13 | 19, 20, 19 | 0, 0, 2 | 9, 7, 11 |

## Options

| Option | Verdict |
|---|---|
| 32 MiB for every range | A few batches for one merchant would be striped |
| **32 MiB at twice a node's share over six batches** | Chosen |
| **Trim neighbours by their load, not by their number of samples** | Chosen |
| Those two alone | Failed: the appends of four adjacent merchants were scattered, because only the last one's edge counted as moving. Now every edge counts, and every severe range is striped |
| Stripe a mild range only without a backlog | The range itself can cause the backlog, and would never be striped |
| **Stripe a mild range only up to 128 MiB, and scatter a larger one** | Chosen, not measured. No result waits for a scattering |

## The faster copy

The source reads with the priority of a repair, the gateway reads a segment while it commits the previous one, and one segment per two stripes
may wait for a round. The three were measured only together, as above but with a larger copy: `--cooling-bytes-per-node=4GiB --shared-merchants --seconds 60`.

| Build | Copy, s | Result delay p99, s | Acknowledgement p99, s |
|---|---|---|---|
| Without | 23, 22, 7 | 50, 65, 29 | 1.1, 4.8, 7.5 |
| With | 10, 9, 9 | 59, 32, 26 | 1.0, 7.3, 3.3 |

The runs overlapped on a saturated machine, so the delays are noisy. One replica still reads the whole range, and results still wait for it.
