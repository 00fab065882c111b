# The log with parity

**Problem.** The log took 73 of the 180 bytes written per operation in the standard run, whose write cap was 89% used.

| Option | Decision |
|---|---|
| Fragments that are valid segments, each sliced by its holder | Not built: three times the round items, and a new path through the exchange |
| Reed-Solomon over the segment's bytes, on ISA-L; the first holder caches the whole | Chosen. Rounds, relays and the bytes sent stay the same |
| A narrower code for a segment whose holder is slow | Not built: whole copies are the path that already handles full disks and partitions. Later segments do use a narrower code |
| Repair by a new fragment | Not built: 3+1 on four hosts has no spare host. Whole copies write four times as much as a repair of copies there, by calculation |

## Far below the peak

`buftree bench flood --records-per-node 1000000 --result-delay-bound 20s --rate 400000 --warmup-seconds 5 --seconds 30 --drain-seconds 0
--coordinator-argument=--log-data-fragments=N`, with 3 and 1 alternately. 8 nodes on 4 hosts ran on 4 cores of a shared machine whose load reached 300,
on a memory file system. Log bytes are the timeline's counters per acknowledged operation. Each cell lists every run. No run had a mismatch.

| Fault | Log | Log bytes written | Acknowledgement p99, s | Result delay p99, s | CPU seconds |
|---|---|---|---|---|---|
| None | copies | 73.2, 73.5, 71.7 | 0.25, 0.20, 0.13 | 13.9, 14.9, 15.5 | 35.0, 37.3, 37.9 |
| None | parity | 48.4, 48.2, 47.7 | 0.31, 0.26, 0.13 | 16.9, 15.2, 14.1 | 39.4, 34.9, 37.4 |
| `--pause node` | copies | 72.7, 74.6, 73.2 | 0.44, 0.36, 0.33 | 13.8, 14.8, 15.2 | 35.5, 39.2, 34.0 |
| `--pause node` | parity | 48.7, 48.2, 49.0 | 0.41, 0.36, 0.35 | 16.5, 14.1, 15.9 | 35.4, 36.5, 36.6 |
| `--lose-host` | copies | 73.3, 71.6, 72.2 | 0.94, 0.22, 0.20 | 24.3, 21.9, 23.4 | 31.5, 35.8, 34.7 |
| `--lose-host` | parity | 55.6, 54.6, 54.6 | 0.63, 0.18, 0.16 | 25.0, 21.9, 23.2 | 32.5, 32.7, 31.5 |

## The model

`tree_model --log-data-fragments 3` at the standard size holds 200,000 operations/s per node with seeds 1 to 3, at 28.3 to 29.5 MB/s written: 142 to 148 B per acknowledged operation.
It holds 206,000 and not 212,000, where reads are the limit. With copies it holds 182,000, at 168 B. [One tree](one-tree.md) has the table.
No standard run of real processes has been made with parity.

## Near the peak

`e8b4583`, before commits were paced, on an otherwise idle virtual machine with 32 cores and a memory file system. `benchmarks.side_by_side` ran the rows of each table at once.
Each row is one run, and none had a mismatch.

| Quick run, on 10 cores | Rate that the search chose | Result delay p99 | Read, written per operation | Of that, the log |
|---|---|---|---|---|
| `6aaa532` | 140,800 | 22.2 s | 216, 197 B | 75.1 B |
| Copies | 149,900 | 22.8 s | 199, 194 B | 75.2 B |
| Parity | 59,800 | 19.6 s | 374, 177 B | 50.7 B |

The last rate is no limit of the log, but [a bug of the benchmark](bugs/quick-run-search.md), which the faster load with parity always triggered.
Without it, 4 nodes held 153,900 with parity, at a cycle like that of copies at this rate. Reads limit a quick run, so it does not show the saved writes.
On those 4 nodes the log still took 59 to 61 B per operation; why it took more than on 8 is not established.

| The same size, paused for 2 s in every 10 s | Offered | Completed | Acknowledgement p99 | Longest round | Written per operation |
|---|---|---|---|---|---|
| Copies, `--pause random` | 130,000 | 130,000 | 0.59 s | 0.63 s | 199 B |
| Parity, `--pause random` | 130,000 | 129,700 | 0.80 s | 0.80 s | 175 B |
| Parity, `--pause node` | 150,000 | 132,300 | 22 s | 4 s | 165 B |

During these three, the virtual machine waited for its host's cores for 8% of its time. The last has no counterpart with copies.

| `benchmarks.failures --bounds 7`, 230,000 operations/s, on 3 cores | Completed: copies, parity | Longest acknowledgement, s | Longest result delay after it, s |
|---|---|---|---|
| `none` | 101%, 99% | 0.2, 0.1 | 41, 36 |
| `host_lost` | 100%, 94% | 0.4, 21 | 72, 83 |
| `large_host_lost` | 65%, 68% | 98, 93 | 103, 104 |
| `slow_disk` | 97%, 75% | 0.4, 65 | 116, 110 |
| `rolling_restart` | 66%, 54% | 91, 125 | 194, 224 |

**A wrong guess** was that the repair of fragments causes the late acknowledgements of `host_lost`. A further run with its timeline showed that it wrote 27 MB and read 20 MB per node
within 20 s, while acknowledgements stayed below 0.2 s. They became late 30 s afterwards, behind the one node that was the slowest throughout.

## Slow restarts

With paced commits, pairs of `benchmarks.failures --scale 0.5 --bounds 7` ran at once, on two cores each of a shared machine with a load of 120 to 160. No run had a mismatch.
In the first `slow_disk` pair, the restarted node took 15.3 s to register with parity and 1.8 s with copies. It had read 27 MB of its log instead of 2 MB.
Recovery follows the headers of the files that have no index yet, and skips only records above 160 KiB.

| Cause | Change |
|---|---|
| The fragments of queries had about 90 KB | Fragments have at least 192 KiB instead of 64 KiB |
| A gap was measured from the end of the read-ahead. Once small records had raised that to 1 MiB, large ones sustained it | It is measured from the end of the last request. `RecoveryStopsReadingAheadAfterSmallSegments` read 12 MB of 13.6 MB before, and now reads under half |

With both changes, that restart took 5.4 s with parity and 4.3 s with copies. They were not measured apart on a cluster.

| Fault | Both changes | Completed: copies, parity | Longest acknowledgement, s | Longest result delay after it, s (bound 20) |
|---|---|---|---|---|
| `slow_disk` | no | 75%, 67% | 14.8, 17.4 | 62, 71 |
| | yes | 89%, 92% | 0.8, 1.3 | 46, 44 |
| | yes | 93%, 98% | 0.7, 0.6 | 40, 38 |
| `rolling_restart` | no | 93%, 84% | 1.0, 1.1 | 40, 40 |
| | yes | 89%, 86% | 0.9, 1.3 | 43, 43 |
| `host_lost` | no | 92%, 98% | 3.8, 0.5 | 51, 42 |
| | yes | 90%, 82% | 2.9, 7.6 | 52, 61 |

## Why it is off by default

Parity completed less than copies in 7 of the 11 pairs with a fault. With both changes the differences are within the 15 points by which such runs vary, but those pairs
are of half the size on a loaded machine, and at the peak rate of copies. It should become the default once the failure run holds at the higher peak of parity.

## Tests

- `ParityTest` has the directed faults. `scripts/check-planted-bugs` acknowledges before the parity, which one of them detects.
- Three of four scenarios of the simulator allow fragments, from 64 or 1,024 bytes. 120 seeds and 40 with drains passed.
- The simulator's other directed tests, except those of scale, hot ranges and random rollbacks, ran once with fragments from 32 bytes. They cover old disks, full disks, recovery and
  salvage. 275 of 276 passed; in the other, a known failure about the space of a pin did not occur.

## Other bytes

| Option | Verdict |
|---|---|
| Replicas that sweep in turn | Not built. A shard's queries must change replica at its pass, and the two passes must be half a period apart for every shard. A sweep in key order cannot give that to arbitrary pairs of nodes. [The model](one-tree.md#result) leaves about 4% |
| The columns that each segment repeats | Not built. An update takes 48.6 B in the log and 42.7 B in a run, so a table-wide dictionary of merchants could save about 5 B per operation with parity |
| Spilled queries | Not built. They take 7 B per operation, and 8 of a query's 17 B are random |
