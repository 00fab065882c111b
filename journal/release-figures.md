# The figures of a release

## Problem

The manual's figures came from a dozen builds, most of them before 0.3.0, so a regression could hide for several releases. It now has
only [measurements of 0.6.0 and later](../docs/performance.md), and says "not measured" for the rest. This file has the comparisons with 0.3.2 (`6aaa532`).

## Costs

`965ef0e` and `6aaa532` in the suites `cost-1` and `cost-2`, three runs, on one virtual machine with 32 cores. Other tenants took 0%, 6% and 0.4% of its CPU time
in `cost-1`, and 19%, 1.6% and 2.6% in `cost-2`. Only the suites' summaries were kept.

| | 0.6.0 | 0.3.2 |
|---|---|---|
| 4 nodes without caps at 500,000 operations/s: operations per server CPU-second | 232,000, 217,000, 231,000 | 231,000, 214,000, 227,000 |
| Their result delay p99, s | 8.0, 9.1, 6.4 | 6.5, 10.1, 6.8 |
| Their bytes read per operation | 1,063, 720, 1,077 | 1,045, 695, 1,105 |
| Text table: the nodes' CPU time per insert, µs | 3.9, 4.7, 4.0 | 4.1, 4.9, 4.0 |
| One core: acknowledged, millions of operations/s | 1.00, 1.33, 1.17 | 1.10, 1.79, 1.70 |
| Its longest lag of results, s | 90, 76, 77 | 83, 59, 73 |
| 8 cores: acknowledged | 1.53, 3.03, 2.53 | 1.31, 2.36, 2.60 |
| Their longest lag of results, s | 51, 43, 43 | 15, 32, 35 |
| Light load: result delay p99, ms | 127, 171, 150 | 135, 175, 123 |
| Export: share of the read bandwidth | 90%, 74%, 84% | 84%, 82%, 74% |
| `sort` of 16 million rows with 512 MiB, s | 6.67, 6.42, 5.95 | 7.00, 5.48, 5.59 |
| `sort` of 8 million rows with 4 GiB, s | 2.85, 2.03, 1.74 | 2.88, 2.16, 2.05 |

- **A possible regression:** a saturated node acknowledges 9% to 31% less on one core, and on 8 its results lag longer. Neither build sustains those rates, and the cause was not examined.
- CPU time per operation without caps is unchanged. On a tmpfs both builds sweep far more often than the deadline of 45 s needs.
- Deferred RocksDB without caps did 115,000, 174,000 and 151,000 operations per CPU-second, with its generator and checker.

## The quick run

`c529f0d`, which precedes the last two [corrections of the search](bugs/quick-run-search.md), ran beside `6aaa532` on 8 cores each, in the suite `faults-1`.

| | `c529f0d` | 0.3.2 | 0.1.0 |
|---|---|---|---|
| Operations/s per node | 135,700, 153,700, 122,800 | 146,600, 158,400, 166,600 | 38,500 |
| Result delay p99, s (bound 25) | 20.2, 23.5, 20.2 | 22.5, 35.0, 27.9 | 33.9 |
| Bytes read per operation | 217, 196, 228 | 206, 184, 178 | 654 |
| Bytes written per operation | 197, 191, 201 | 196, 185, 184 | 171 |

The median is 14% below that of 0.3.2, whose two higher runs missed the bound. The two low runs had 5 s to spare, so their search stopped early. A second run of 0.1.0 did not end in time.

With the final search, `7ab00bb` gave 136,900, 135,000 and 126,100 on another machine, with result delays of 20.4, 23.8 and 20.2 s. **That is still 15% below 0.3.2's median**, and 8% below
its one run within the bounds. The builds were not compared at one fixed rate, so a slower server is not excluded.

## Faults near the peak

Three runs of `c529f0d`, and in brackets one of 0.3.2. Delays of the flood are maxima.

| Scenario | Completed, % | Acknowledgement, s | Result, s | Small batches' p99, s |
|---|---|---|---|---|
| `none` | 96, 99, 100 (100) | 0.2, 0.1, 0.1 (0.1) | 44, 53, 40 (44) | 0.36, 0.36, 0.40 (0.34) |
| `rolling_restart` | 98, 98, 98 (75) | 2.6, 11.9, 1.9 (81) | 61, 73, 72 (191) | 3.2, 4.1, 2.3 (70) |
| `host_lost` | 97, 94, 99 (96) | 21, 23, 15 (35) | 138, 89, 92 (92) | 3.8, 2.5, 3.2 (33) |
| `slow_disk` | 99, 98, 98 (95) | 5.3, 1.9, 5.8 (0.4) | 84, 82, 69 (133) | 0.85, 1.4, 1.2 (14.7) |

Worse than 0.3.2 are one run's results after a lost host, the acknowledgements with a slow disk, and the time of a rolling restart: 288 to 301 s instead of 199.

## What the fixes of 0.8.0 cost the flood

0.7.0 (e6bcc50) and 90951de ran alternately, three times each, on an otherwise idle machine with 32 cores:

```sh
buftree bench flood --nodes 8 --profile hdd --mix steady --memory 128MiB --records-per-node 2000000 --result-delay-bound 25s \
    --rate 1120000 --drain-seconds 5 --warmup-seconds 20 --seconds 40 --seed 77 --json
```

| | 0.7.0 | 0.8.0 |
|---|---|---|
| Completed per node and second, of 140,000 | 139,700, 140,000, 140,000 | 140,000, 140,000, 140,000 |
| Operations per server CPU-second | 292,700, 264,100, 292,600 | 279,200, 280,700, 284,200 |
| Acknowledgement p99, in ms | 99, 108, 98 | 95, 97, 96 |
| Result delay p99, in s | 21.1, 20.6, 21.2 | 21.7, 19.5, 21.4 |
| Bytes read per operation | 129, 137, 139 | 148, 136, 139 |
| Bytes written per operation | 185, 187, 186 | 190, 187, 185 |

No run had a mismatch or a repeated row. The median of operations per CPU-second is 4% lower, which is within the range of 0.7.0. The runs are short and below the peak, and have no patch, range deletion or aggregate.
