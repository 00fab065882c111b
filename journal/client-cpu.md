# Can a client limit a cluster?

Eight nodes are to take 1.3 million mixed operations per second, with about 1.4 result rows each. Version 0.2.0's command
line and Python reached 35% and 44% of plain Flight; [cpu.md](cpu.md#the-clients) has the first changes. All figures here are from
3 cores that the client shared with 2 nodes and with compilers, at a load average of about 100. So they are CPU times.
**No wall-clock rate on idle cores was measured.**

```sh
python -m benchmarks.wide --workloads batch-100k --records 1000000 --nodes 2 --dir /dev/shm --formats parquet arrow csv
```

The earlier harness gave only the command line files to read. Plain Flight still neither sorts nor writes its rows.

| Client's CPU ns per operation, one run | Input | Command line | Python | Plain Flight |
|---|---|---|---|---|
| Load | Parquet | 640 | 540 | 430 |
| | Arrow | 490 | 230 | 160 |
| | CSV | 1,350 | 730 | 650 |
| Mixed, 1.26 rows each | Parquet | 1,790 | 1,240 | 540 |
| | Arrow | 1,710 | 1,280 | 375 |
| | CSV | 2,590 | 1,420 | 770 |
| Export, per row, three runs | | 630 to 710 | 180 to 310 | 130 to 170 |
| Mixed, batches of 1,000 | | 7,780 | 4,780 | 2,620 |

The servers took about 3,000 ns per mixed operation in batches of 100,000.

## The bounds

With large batches, 1.3 million operations per second need 2.3 cores in the command line, 3.4 from CSV, and 1.6 in Python.
What no further core can help is the thread that receives the results. In `perf`, the busiest thread took 0.55 s for
2 million operations in the command line, and the busiest one besides the importing thread 0.47 s in Python: a limit of
3.6 and 4.2 million per second. So one stream per client suffices for eight nodes, and more were not built.

| Share of the samples | Command line | Python |
|---|---|---|
| Kernel: sockets, waking threads, page faults | 29% | 40% |
| Gathering or copying rows | 19% | 22% |
| zstd and SHA-256 | 12% | |

Batches of 1,000 are the worst case: at 4 to 6 ms each, that rate would need 5 to 8 cores, and in Python about all of the
interpreter's one.

## Changes

| CPU-seconds, three alternating runs | Before | After |
|---|---|---|
| Thread pools for uploads and result files; 1,000 files of 1,000 operations | 7.3; 6.1; 6.7 | 5.6; 5.1; 6.3 |
| [One value column of six](selection.md), command line; 20 files of 100,000 | 3.2; 3.3; 3.2 | 2.0; 2.0; 2.1 |
| The same in Python | 2.0; 2.5; 2.2 | 1.4; 1.1; 1.4 |

The command line started two threads per batch, and tcmalloc took 12% of its time, much of it to fill their empty caches.

- **A loss, not kept.** Sending the commit marker with the last record batch saves one of an upload's six blocking calls.
  Python took 4.6, 4.4 and 4.9 CPU-seconds for 1,000 batches instead of 4.0, 4.0 and 4.2. The cause was not found.
- **Not tried.** Python copies each row four times, because Arrow's `take` first concatenates chunks. Dividing each message
  by itself would save one copy, but makes a slice per message and open batch. Fewer copies need a compiled extension.
- **CSV** has no dominant function: splitting lines, parsing, building columns and converting take 3 to 6% each, on all cores.
