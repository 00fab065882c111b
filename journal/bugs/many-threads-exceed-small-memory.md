# Nodes with many threads exceed a `--memory` of 64 MiB

- **Found by** history campaigns that recorded peak memory.
- **Symptom.** With TLS, bursts, exports, large results and faults, nodes with `--threads 8` peaked at 57.8, 67.5 and 75.0 MiB in the campaigns
  of seeds 200, 168 and 312. The last two had three copies. With 2 threads, the default for that memory, seed 108 peaked at 59.3 MiB.
  Three nodes under inserts, ranges, exports and pauses peaked at 75 MiB with 8 threads and three copies, and with two copies at
  62 MiB (8 threads, capped disks) and 59 MiB (2 threads). Each figure is one run.
- **Cause.** The memory plan deducts a constant for stacks and scratch memory, whereas [those grow with the threads](../allocator.md).
- **Open.** [A limit on the threads](#an-attempt) did not help.
- **Test.** `tests/cluster/test_known_issues_memory.py`, expected to fail. It exceeded the budget in 2 of 6 runs.

## A profile

One run of that test with the heap sampler peaked at 62 MiB. The highest node had 35 MiB live, where the plan has 28. No single cause stands out:

| Allocation | MiB |
|---|---|
| Received frames | 4.1 |
| Resident updates | 4.2 |
| Chunks of scans, which grow by doubling | 3.4 |
| Extents and blocks that are being written | 5.9 |
| Segments that are read from the log, and decoded | 5.3 |
| Decoded blocks and read-ahead | 3.6 |

## An attempt

A node used at most one thread per 16 MiB. The test ran on shared cores, whose load decides how much it writes. Each row is one set of simultaneous runs, with the highest node's peak in MiB.

| Load of the cores | Peaks |
|---|---|
| High | 8 threads: 64. 4 threads: 57. 2 threads: 57 |
| Lower, with the limit | 4 threads: 69 and 69 |
| Lower, with the limit | 2 threads: 72. 4 threads, with the heap sampler: 70. 0.9.0 with 4 threads: 62 |
| High | 2 threads: 57 in five runs, two of them of 0.9.0 |

So the threads are not the cause, and the limit was dropped. At the peak of 40 MiB live, merges held 11 MiB where all passes may have 5.5, scans' cursors 5 where they may have 1.2, and scans' chunks 4.6.
A wrong guess: that coarse granules exceed a cursor's share. Those of updates are already limited to it. The remaining suspect is a leaf-parent with more runs than planned, each of which needs a block and a read; runs were not counted.

Chunks [are now allocated once](view-exceeds-memory-plan.md), which by calculation saves 2 MiB. Three later runs with 8 threads peaked at 57 to 58 MiB, but under a high load, so they show nothing.
