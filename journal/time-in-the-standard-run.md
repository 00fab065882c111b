# Where the time goes in the standard run

[Benchmarks](../docs/internals/benchmarks.md#where-the-time-goes) defines the rows.

## 0.6.0

These runs had 10 or 12 cores of a busy machine. In the last two, commits waited with the reason `sweep`. "Parity" adds `--coordinator-argument=--log-data-fragments=3`.

| Commit, log | `965ef0e`, copies | `07446ff`, copies | `07446ff`, copies | `965ef0e`, parity |
|---|---|---|---|---|
| Offered per node | 170,000 | 170,000 | 170,000 | 190,000 |
| Completed per node | 170,000 | 170,000 | 156,400 | 177,200 |
| Sustained; within both bounds | yes; yes | yes; yes | no; no | no; no |
| Acknowledgement, s | 0.31 | 0.27 | 64.67 | 40.45 |
| Result delay, s | 186 | 174 | 248 | 202 |
| Bytes read, written per operation | 178, 175 | 177, 176 | 195, 179 | 180, 153 |
| Written by the log, flushes, merges | 73, 52, 42 | 73, 53, 42 | 74, 53, 45 | 49, 53, 44 |
| Read by the sweep, merges | 126, 41 | 124, 42 | 134, 45 | 124, 44 |
| Mean share of the read cap, of the write cap | 90%, 89% | 89%, 89% | 91%, 84% | 95%, 81% |
| Trees over their compacted size | 2.41 | 2.38 | 2.45 | 2.47 |
| Operations per server CPU-second | 283,000 | 256,000 | 238,000 | 272,000 |
| Peak memory of a process, MiB | 225 | 225 | 239 | 233 |

## 0.8.0

One run, on 8 cores of a virtual machine with 32 AMD EPYC cores. The others were saturated by compilers and tests. The data was on a tmpfs, and the caps were the nodes' own.
It sustained 170,000 operations/s per node within both bounds, which is 57% of the limit. No result and no exported row had a mismatch.

```sh
benchmarks/standard-run DATA OUTPUT --nodes 8 --profile hdd --mix steady --rate 1360000 \
    --drain-seconds 10 --warmup-seconds 800 --seconds 600 --check-export
python -m benchmarks.time_table standard OUTPUT --bandwidth-mib 32
```

| Offered per node and second | Limit | Acknowledged | Completed | Acknowledgement p50, s | p99 | Result p50, s | p99 | Commits waited for | Window |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 170,000 | 297,000 | 170,000 | 165,321 | 0.113 | 0.262 | 156 | 182 | - | 1799580168 1799580868 |

| Seconds | Limit | Half | 90% | Last | Request p50 | Request p99 |
| --- | --- | --- | --- | --- | --- | --- |
| Load: acknowledged | 101 | 266 | 266 | 266 | 0.93 | 1.41 |
| Load: applied | 101 | 266 | 267 | 267 | - | - |
| Load: written | 101 | 274 | 274 | 274 | - | - |
| Commit | - | 0.112 | 0.112 | 0.112 | 0.112 | 0.249 |
| Superstep 1: a relay's fetch | - | - | - | - | - | - |
| Superstep 2: a node's fetch | - | 0.00843 | 0.00864 | 0.00864 | - | - |
| Superstep 3: a round's wait for the tree | - | 0.00172 | 0.00278 | 0.00278 | - | - |
| Round: applied | 0.00248 | 0.02 | 0.04 | 0.04 | 0.063 | 0.16 |
| Sweep: answered | 72.7 | 141 | 155 | 155 | 127 | 154 |
| Results: delivered | 72.7 | 156 | 156 | 156 | 156 | 182 |
| Export: read | 58.9 | 86.9 | 97.2 | 97.2 | - | - |
| Export: received | 58.9 | 98.5 | 98.5 | 98.5 | 98.5 | 98.5 |

The limits use the whole disk cap of every node, 32 MiB/s in each direction.
The load writes each stored byte of both copies once. The sweep and the export read one copy once.
An operation of the flood reads 113 bytes, and writes as many. A round needs no
disk: each of its operations takes 365 ns, on all cores of the nodes.

| Percent: median / 90th percentile / largest | Load, 267 s | Flood, 600 s | Export, 98 s |
| --- | --- | --- | --- |
| Machine: computing | 25 | 55 | 25 |
| Machine: kernel (sending, disk calls) | 14 | 23 | 12 |
| Machine: stolen | 1 | 0 | 0 |
| Machine: idle | 60 | 21 | 64 |
| Machine: other programs, within the first two | 2 | 3 | 2 |
| `gateway` processes: running | 40 | 84 | 48 |
| `gateway` processes: waiting for a core | 33 | 102 | 42 |
| `bench` processes: running | 29 | 128 | 92 |
| `bench` processes: waiting for a core | 33 | 213 | 55 |
| `coordinator` processes: running | 21 | 28 | 10 |
| `coordinator` processes: waiting for a core | 35 | 69 | 15 |
| `etcd` processes: running | 21 | 25 | 10 |
| `etcd` processes: waiting for a core | 36 | 70 | 17 |
| Node: computing | 15 / 15 / 15 | 28 / 28 / 28 | 10 / 10 / 10 |
| Node: kernel (sending, disk calls) | 8 / 8 / 8 | 13 / 15 / 15 | 4 / 4 / 4 |
| Node: waiting for a core | 12 / 13 / 13 | 35 / 37 / 37 | 8 / 10 / 10 |
| Disk: reading | 3 / 4 / 4 | 74 / 79 / 79 | 99 / 100 / 100 |
| Disk: writing | 100 / 100 / 100 | 63 / 66 / 66 | 0 / 1 / 1 |
| Disk: log, of the bytes read | 18 / 24 / 24 | 0 / 0 / 0 | 0 / 0 / 0 |
| Disk: spooled results, of the bytes read | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| Rounds: waiting for the next round | 6 / 11 / 11 | 62 / 64 / 64 | 100 / 100 / 100 |
| Rounds: fetching and inserting | 5 / 9 / 9 | 34 / 35 / 35 | 0 / 0 / 0 |
| Rounds: waiting for the tree | 88 / 93 / 93 | 4 / 7 / 7 | 0 / 0 / 0 |
| Tree: without credit for updates | 1 / 4 / 4 | 0 / 0 / 0 | 0 / 0 / 0 |
| Sweep: waiting for delivery | 0 / 0 / 0 | 0 / 1 / 1 | 0 / 0 / 0 |
| Commits: waiting for `backlog` | 78 | - | - |

| Phase | Last machine | Likely cause | Stolen | Waiting for a core | Waiting for the tree | Work over the median | CPU per byte over the median |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Load: applied | host2 | none of its own | 1% | 12% | 88% | 1.00 | 1.01 |
| Load: applied | host0 | none of its own | 1% | 12% | 86% | 1.00 | 1.00 |
| Load: written | host0 | none of its own | 1% | 12% | 86% | 1.00 | 1.00 |
| Load: written | host3 | none of its own | 1% | 12% | 79% | 1.00 | 1.01 |
| Superstep 2: a node's fetch | host3 | none of its own | 0% | 35% | 4% | 1.00 | 1.00 |
| Superstep 2: a node's fetch | host1 | none of its own | 0% | 36% | 6% | 1.01 | 1.02 |
| Superstep 3: a round's wait for the tree | host1 | none of its own | 0% | 36% | 6% | 1.01 | 1.02 |
| Superstep 3: a round's wait for the tree | host2 | none of its own | 0% | 35% | 5% | 1.00 | 0.99 |
| Round: applied | host1 | none of its own | 0% | 36% | 6% | 1.01 | 1.02 |
| Round: applied | host2 | none of its own | 0% | 35% | 5% | 1.00 | 0.99 |
| Sweep: answered | host0 | none of its own | 0% | 36% | 4% | 1.02 | 1.01 |
| Sweep: answered | host1 | none of its own | 0% | 36% | 6% | 1.00 | 1.02 |
| Export: read | host0 | none of its own | 0% | 9% | 0% | 1.03 | 0.98 |
| Export: read | host1 | none of its own | 0% | 9% | 0% | 1.00 | 1.02 |

- **The disks' caps are the limit, and there is no tail.** The last host ends every phase within 12% of the median one, and none has a cause of its own. The cores are 21% idle.
- **The flood** reads and writes 176 B per operation, 89% of each cap, where the limit counts 113. So only fewer bytes per operation raise the rate. Written: the log 73, flushes 52, merges 43, spilled queries 7.
  Read: the sweep 122, merges 44, spilled queries 8.
- **The load** takes 2.6 times its limit with the writes at their cap, because the limit counts one write per stored byte. The log, a flush and part of a merge each write it.
- **The export** takes 1.7 times its limit with the reads at their cap. It begins right after the flood, so it reads the buffers' obsolete versions and shares the disks with merges.

## 0.9.0

One run of `f02f457`, with `--rate 1480000`. **It did not hold 185,000, and its cores were too few to tell whether the disks would.** A full run of the tests used the other 24 cores, in the first 12 minutes and
again from the start of the measurement. No result and no exported row had a mismatch.

| Offered per node and second | Limit | Acknowledged | Completed | Acknowledgement p50, s | p99 | Result p50, s | p99 | Commits waited for | Window |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 185,000 | 297,000 | 173,018 | 169,661 | 0.391 | 56.7 | 225 | 279 | sweep 31% | 1799587338 1799588038 |

| Seconds | Limit | Half | 90% | Last | Request p50 | Request p99 |
| --- | --- | --- | --- | --- | --- | --- |
| Load: acknowledged | 101 | 266 | 266 | 266 | 0.948 | 1.35 |
| Load: applied | 101 | 265 | 266 | 266 | - | - |
| Load: written | 101 | 273 | 273 | 273 | - | - |
| Commit | - | 0.429 | 0.429 | 0.429 | 0.429 | 57 |
| Superstep 1: a relay's fetch | - | - | - | - | - | - |
| Superstep 2: a node's fetch | - | 0.0181 | 0.0183 | 0.0183 | - | - |
| Superstep 3: a round's wait for the tree | - | 0.000804 | 0.00186 | 0.00186 | - | - |
| Round: applied | 0.00269 | 0.063 | 0.1 | 0.1 | 0.1 | 0.32 |
| Sweep: answered | 84.1 | 190 | 216 | 216 | 161 | 242 |
| Results: delivered | 84.1 | 217 | 217 | 217 | 230 | 280 |
| Export: read | 62.3 | 95.1 | 105 | 105 | - | - |
| Export: received | 62.3 | 107 | 107 | 107 | 107 | 107 |

| Percent: median / 90th percentile / largest | Load, 266 s | Flood, 600 s | Export, 107 s |
| --- | --- | --- | --- |
| Machine: computing | 22 | 64 | 30 |
| Machine: kernel (sending, disk calls) | 11 | 28 | 15 |
| Machine: stolen | 0 | 1 | 0 |
| Machine: idle | 67 | 7 | 55 |
| Machine: other programs, within the first two | 4 | 3 | 3 |
| `gateway` processes: running | 31 | 94 | 59 |
| `gateway` processes: waiting for a core | 30 | 290 | 50 |
| `bench` processes: running | 24 | 146 | 104 |
| `bench` processes: waiting for a core | 28 | 708 | 68 |
| `coordinator` processes: running | 17 | 29 | 13 |
| `coordinator` processes: waiting for a core | 28 | 105 | 19 |
| `etcd` processes: running | 16 | 25 | 12 |
| `etcd` processes: waiting for a core | 27 | 92 | 21 |
| Node: computing | 12 / 12 / 12 | 34 / 35 / 35 | 12 / 13 / 13 |
| Node: kernel (sending, disk calls) | 6 / 6 / 6 | 17 / 19 / 19 | 5 / 6 / 6 |
| Node: waiting for a core | 10 / 11 / 11 | 95 / 99 / 99 | 12 / 13 / 13 |
| Disk: reading | 4 / 4 / 4 | 58 / 65 / 65 | 99 / 100 / 100 |
| Disk: writing | 100 / 100 / 100 | 46 / 51 / 51 | 0 / 0 / 0 |
| Disk: log, of the bytes read | 26 / 27 / 27 | 0 / 0 / 0 | 0 / 0 / 0 |
| Disk: spooled results, of the bytes read | 0 / 0 / 0 | 1 / 2 / 2 | 0 / 0 / 0 |
| Rounds: waiting for the next round | 4 / 10 / 10 | 26 / 28 / 28 | 100 / 100 / 100 |
| Rounds: fetching and inserting | 4 / 7 / 7 | 72 / 74 / 74 | 0 / 0 / 0 |
| Rounds: waiting for the tree | 92 / 93 / 93 | 2 / 4 / 4 | 0 / 0 / 0 |
| Tree: without credit for updates | 3 / 4 / 4 | 0 / 0 / 0 | 0 / 0 / 0 |
| Sweep: waiting for delivery | 0 / 0 / 0 | 27 / 34 / 34 | 0 / 0 / 0 |
| Commits: waiting for `backlog` | 87 | - | - |
| Commits: waiting for `sweep` | - | 37 | - |

| Phase | Last machine | Likely cause | Stolen | Waiting for a core | Waiting for the tree | Work over the median | CPU per byte over the median |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Load: applied | host3 | none of its own | 0% | 10% | 88% | 1.00 | 1.02 |
| Load: applied | host0 | none of its own | 0% | 10% | 88% | 1.00 | 1.00 |
| Load: written | host1 | none of its own | 0% | 10% | 84% | 1.00 | 0.97 |
| Load: written | host0 | none of its own | 0% | 10% | 88% | 1.00 | 1.00 |
| Superstep 2: a node's fetch | host3 | none of its own | 1% | 96% | 3% | 0.99 | 1.03 |
| Superstep 2: a node's fetch | host2 | none of its own | 1% | 97% | 2% | 1.00 | 1.03 |
| Superstep 3: a round's wait for the tree | host3 | none of its own | 1% | 96% | 3% | 1.02 | 1.03 |
| Superstep 3: a round's wait for the tree | host1 | none of its own | 1% | 94% | 2% | 1.01 | 1.00 |
| Round: applied | host3 | none of its own | 1% | 96% | 3% | 0.99 | 1.03 |
| Round: applied | host2 | none of its own | 1% | 97% | 2% | 1.00 | 1.03 |
| Sweep: answered | host1 | none of its own | 1% | 94% | 2% | 1.00 | 1.00 |
| Sweep: answered | host0 | none of its own | 1% | 94% | 1% | 1.04 | 0.99 |
| Export: read | host3 | more work | 0% | 12% | 0% | 1.21 | 0.86 |
| Export: read | host2 | none of its own | 0% | 12% | 0% | 1.05 | 1.00 |

- The warm-up of 800 s ended on time, with acknowledgements in 0.13 s and results in 167 s. The 8 cores were then 14% idle.
- When the tests started, the nodes' CPU time rose by 12% for the same rate, and 6% of the cores stayed idle. The one client waited for a core, and the sweeps for it, for 27% of the measurement.
- The limit on updates takes such a sweep for a late one, so commits waited from two thirds of the measurement on, with the disks at 85% of their caps.
- The trees took 2.8 times their compacted size, and an operation read 170 B and wrote 168 B.

So **no standard run confirms any rate for 0.9.0.** It needs three, on 12 cores each, first at 170,000 and then at 185,000. [The model and shorter runs](merges-at-the-write-cap.md) suggest that both hold.

## 0.10.0

Three runs of `e05e51f` at 170,000, one after another, each on 10 cores of its own. Compilers and tests saturated the other 22 throughout. [The manual](../docs/performance.md#the-standard-run) has their figures.
The later fixes of 0.10.0 are not in that build; of those, [the one for a pass's memory](bugs/passes-keep-flushed-updates.md) changes the sweep.

**The target of three runs within both bounds is missed by one.** In the second run, acknowledgements rose from 0.2 s to 20 s after 620 s of the warm-up, and were back at 0.2 s after 20 s of the measurement, which set its p99.
Commits waited for `sweep` and `backlog`. What began that episode was not isolated. That run took 13% more CPU time per operation than the others.

**What stands in the way** is the read cap: the nodes use 95% to 96% of it, so a sweep that has fallen behind catches up only slowly. 185,000 was therefore not tried again.

The third run:

| Offered per node and second | Limit | Acknowledged | Completed | Acknowledgement p50, s | p99 | Result p50, s | p99 | Commits waited for | Window |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 170,000 | 297,000 | 170,000 | 166,214 | 0.099 | 0.201 | 156 | 171 | - | 1799607992 1799608692 |

| Seconds | Limit | Half | 90% | Last | Request p50 | Request p99 |
| --- | --- | --- | --- | --- | --- | --- |
| Load: acknowledged | 101 | 266 | 266 | 266 | 0.941 | 1.35 |
| Load: applied | 101 | 266 | 267 | 267 | - | - |
| Load: written | 101 | 273 | 273 | 273 | - | - |
| Commit | - | 0.099 | 0.099 | 0.099 | 0.099 | 0.202 |
| Superstep 1: a relay's fetch | - | - | - | - | - | - |
| Superstep 2: a node's fetch | - | 0.0088 | 0.00905 | 0.00905 | - | - |
| Superstep 3: a round's wait for the tree | - | 0.000419 | 0.000739 | 0.000739 | - | - |
| Round: applied | 0.00191 | 0.02 | 0.032 | 0.032 | 0.05 | 0.1 |
| Sweep: answered | 76.2 | 142 | 155 | 155 | 129 | 151 |
| Results: delivered | 76.2 | 156 | 156 | 156 | 156 | 171 |
| Export: read | 61.8 | 106 | 110 | 110 | - | - |
| Export: received | 61.8 | 111 | 111 | 111 | 111 | 111 |

The limits use the whole disk cap of every node, 32 MiB/s in each direction.
The load writes each stored byte of both copies once. The sweep and the export read one copy once.
An operation of the flood reads 113 bytes, and writes as many. A round needs no
disk: each of its operations takes 365 ns, on all cores of the nodes.

| Percent: median / 90th percentile / largest | Load, 267 s | Flood, 600 s | Export, 111 s |
| --- | --- | --- | --- |
| Machine: computing | 18 | 46 | 24 |
| Machine: kernel (sending, disk calls) | 11 | 22 | 10 |
| Machine: stolen | 1 | 0 | 0 |
| Machine: idle | 71 | 31 | 66 |
| Machine: other programs, within the first two | 2 | 3 | 2 |
| `gateway` processes: running | 37 | 92 | 57 |
| `gateway` processes: waiting for a core | 9 | 76 | 6 |
| `bench` processes: running | 29 | 141 | 102 |
| `bench` processes: waiting for a core | 8 | 151 | 13 |
| `coordinator` processes: running | 21 | 31 | 13 |
| `coordinator` processes: waiting for a core | 9 | 51 | 3 |
| `etcd` processes: running | 20 | 28 | 12 |
| `etcd` processes: waiting for a core | 8 | 50 | 4 |
| Node: computing | 14 / 14 / 14 | 31 / 32 / 32 | 13 / 13 / 13 |
| Node: kernel (sending, disk calls) | 7 / 7 / 7 | 14 / 16 / 16 | 4 / 5 / 5 |
| Node: waiting for a core | 3 / 3 / 3 | 28 / 30 / 30 | 1 / 1 / 1 |
| Disk: reading | 3 / 5 / 5 | 87 / 93 / 93 | 99 / 100 / 100 |
| Disk: writing | 100 / 100 / 100 | 59 / 60 / 60 | 0 / 0 / 0 |
| Disk: log, of the bytes read | 22 / 25 / 25 | 0 / 0 / 0 | 0 / 0 / 0 |
| Disk: spooled results, of the bytes read | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| Rounds: waiting for the next round | 5 / 12 / 12 | 63 / 65 / 65 | 100 / 100 / 100 |
| Rounds: fetching and inserting | 4 / 14 / 14 | 36 / 38 / 38 | 0 / 0 / 0 |
| Rounds: waiting for the tree | 88 / 95 / 95 | 1 / 2 / 2 | 0 / 0 / 0 |
| Tree: without credit for updates | 3 / 6 / 6 | 0 / 0 / 0 | 0 / 0 / 0 |
| Sweep: waiting for delivery | 0 / 0 / 0 | 0 / 1 / 1 | 0 / 0 / 0 |
| Commits: waiting for `backlog` | 85 | - | - |

| Phase | Last machine | Likely cause | Stolen | Waiting for a core | Waiting for the tree | Work over the median | CPU per byte over the median |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Load: applied | host1 | none of its own | 1% | 3% | 84% | 1.00 | 1.00 |
| Load: applied | host3 | none of its own | 1% | 3% | 90% | 1.00 | 1.01 |
| Load: written | host2 | none of its own | 1% | 3% | 85% | 1.00 | 1.00 |
| Load: written | host0 | none of its own | 1% | 3% | 80% | 1.00 | 0.99 |
| Superstep 2: a node's fetch | host2 | none of its own | 0% | 27% | 0% | 1.00 | 1.00 |
| Superstep 2: a node's fetch | host3 | none of its own | 0% | 27% | 1% | 1.01 | 1.00 |
| Superstep 3: a round's wait for the tree | host1 | none of its own | 0% | 28% | 1% | 1.00 | 1.03 |
| Superstep 3: a round's wait for the tree | host3 | none of its own | 0% | 27% | 1% | 1.00 | 1.00 |
| Round: applied | host3 | none of its own | 0% | 27% | 1% | 1.01 | 1.00 |
| Round: applied | host1 | none of its own | 0% | 28% | 1% | 1.00 | 1.03 |
| Sweep: answered | host3 | none of its own | 0% | 27% | 1% | 1.00 | 1.00 |
| Sweep: answered | host2 | none of its own | 0% | 27% | 0% | 1.01 | 1.00 |
| Export: read | host2 | none of its own | 0% | 1% | 0% | 1.12 | 0.97 |
| Export: read | host0 | none of its own | 0% | 1% | 0% | 1.09 | 1.00 |
