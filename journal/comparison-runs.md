# Measuring against RocksDB and the baseline

## Problem

buftree had one or two runs per profile and mix, on other machines than RocksDB's, and none against
version 0.1.0, the `baseline`. A standard-size run on `hdd` takes 33 minutes, so three systems in turn, three times,
take five hours. Two were available.

## Side by side instead of in turn

The runs are limited by their disk caps, so three or four ran at once, as disk space allowed.
[The results](#results-of-builds-before-020) list the order. As a check of the method, deferred
RocksDB reached 69,300 operations/s this way, and 69,100 and 70,100 on machines of its own.

- **`nice` did not protect the runs.** With autogroup scheduling it only ranks the processes of one
  session, and each cluster process has its own. At a load average of 700 the first run fell 130 s behind
  and was discarded. A CPU cgroup with a high weight then kept every acknowledgement p99 under 0.6 s. Its
  quota of 8 cores throttled up to half of the periods, so those figures are pessimistic.
- **RocksDB was killed at 256 MiB, and again at 320 MiB,** with only anonymous memory charged. The earlier
  explanation, uncached libraries, was at best a part. `compare` now gives it 128 MiB more than buftree.
- **A warm-up of 600 s was too short.** At `18f869c`, 120,000 per node was within the bounds with a p99 of
  181 s, but disk use still rose from 108 to 113 bytes per record. After 750 s it was level enough.
- **A run on `ssd`, `growth` at `0a51ede` has no report.** It was stopped while it collected its last
  results, to free disk space. At 170,000 per node its progress lines showed result delays of up to 97 s
  and no mismatch.

## Rates tried on two nodes

| Commit | Profile, mix | Offered per node | Delay p99 | Read, written per operation | Written per logical byte |
|---|---|---|---|---|---|
| `baseline` | `hdd`, `steady` | 70,000; 75,000; 80,000 | 178; 196; 259 s | 402, 220; 360, 218; 319, 221 | 1.94 to 1.98 |
| `18f869c` | `hdd`, `steady` | 120,000 | 181 s | 263, 184 | 1.64 |
| `18f869c`, 8M records per node, bound 50 s | `hdd`, `steady` | 120,000 | 56 s | 274, 201 | 1.79 |
| `3320e12` | `hdd`, `steady` | 132,000 twice; 140,000 | 174, 175; 180 s | 219, 211; 211, 205 | 1.89; 1.83 |
| `0a51ede` | `hdd`, `growth` | 88,000 | 203 s | 305, 256 | 1.41 |
| `0a51ede` | `ssd`, `steady` | 285,000 | 97 s | 214, 190 | 1.70 |
| `baseline` | `ssd`, `steady` | 130,000 | 62 s | 498, 215 | 1.92 |

The last run is not among the results: its delay was far below the bound, so the rate is not the
baseline's highest, and a ratio would flatter later versions. 140,000 on `hdd` is not known to be the
highest either.

## The projection's CPU time

The model charged a flood's whole CPU time to the bytes that it read, and again to its operations. As the
reads fell from 382 to 211 bytes per operation, that made a sweep look dearer: 30 ns per byte, and a limit
of 8 billion operations per hour on SSDs. The run on 64 nodes read 2,805 bytes per operation, and bounds
the cost at 7.9 ns by the same rule. The model now takes it from there.

## Results of builds before 0.2.0

| Profile, mix | Delay bound | System | Runs | Operations/s per node | Delay p99 | Bytes read, written per operation | `buftree` ÷ this |
|---|---|---|---|---|---|---|---|
| `hdd`, `growth` | 200 s | buftree, 2 nodes | 1; 1 over a bound | 88,000 | 203 s | 305, 256 |  |
| `hdd`, `growth` | 200 s | rocksdb-deferred | 4; 2 over a bound | 98,700 (98,300 to 99,100) | 201 s | 319, 276 | 0.89 (0.89 to 0.89) |
| `hdd`, `steady` | 200 s | baseline, 2 nodes | 3; 1 over a bound | 75,000 (70,000 to 80,000) | 196 s | 360, 220 | 1.76 (1.65 to 2.00) |
| `hdd`, `steady` | 200 s | buftree, 2 nodes | 3 | 132,000 (132,000 to 140,000) | 175 s | 218, 211 |  |
| `hdd`, `steady` | 200 s | rocksdb-deferred | 4; 1 over a bound | 69,200 (63,900 to 70,100) | 199 s | 480, 264 | 1.91 (1.88 to 2.19) |
| `ssd`, `growth` | 100 s | buftree, 2 nodes | 2; 1 over a bound; 2 rising trend | 144,000 (130,000 to 158,000) | 94.3 s | 351, 275 |  |
| `ssd`, `growth` | 100 s | rocksdb-deferred | 6 | 146,000 (142,000 to 150,000) | 98.6 s | 398, 296 | 0.99 (0.87 to 1.11) |
| `ssd`, `steady` | 100 s | buftree, 2 nodes | 1 | 285,000 | 97 s | 214, 190 |  |
| `ssd`, `steady` | 100 s | rocksdb-deferred | 4; 1 over a bound | 144,000 (139,000 to 151,000) | 99.3 s | 455, 264 | 1.97 (1.89 to 2.04) |

Rates and ratios are medians with their range. No run had a mismatch. In every row of RocksDB the disk's
reads are at 85% or more of the cap on bandwidth or on requests, so they are its limit.

buftree was just short of twice `deferred` on `steady`, and no faster on `growth`;
the roofline has the limits. Only `hdd`, `steady` has three runs of every
system. Bytes written per logical byte and copy were 1.83 to 1.89 there, 1.70 on `ssd`, `steady`, and 1.41
on `hdd`, `growth`. The last two are of a later commit, which merges less at moderate rates.

buftree ran with two nodes, which need no balancing. Its rates were chosen, not searched. `baseline` is version 0.1.0, with a result deadline of 160 s.

These runs shared one virtual machine with 32 AMD EPYC cores. They ran side by side, three or four at a
time, not in turn: each under its own caps, and together in a cgroup with CPU priority and a quota of 8
cores. Builds and tests kept the load average between 40 and 700.

| Started, minute | Runs, in thousands of operations/s per node offered | Warm-up |
|---|---|---|
| 0, 31, 35 | `baseline` on `hdd`, `steady` at 80, 70, 75 | 600 s |
| 22 | RocksDB `deferred` on `hdd`, `steady`, which reached 69,300 | |
| 59, 61, 65 | buftree `3320e12` on `hdd`, `steady` at 132, 140, 132 | 750 s |
| 92, 95 | buftree `0a51ede` on `hdd`, `growth` at 88, and on `ssd`, `steady` at 285 | 200 s, 380 s |

buftree's runs on `ssd`, `growth` are of `47b2d0d`, an older development build of 0.2.0 that is not in this repository, on an 8-core virtual machine, with 130,000
and 160,000 offered. RocksDB's other runs had a 2-core virtual machine each, or a busy 32-core one.
Its memory cap was 256 to 384 MiB, because the kernel kills most `deferred` runs at 256 MiB. It reaches
about the same rate under each cap.

## The projection from those runs

The flood's report was the fastest two-node run of `3320e12` on `hdd`: 211 bytes read, 205 written and 435 sent per
operation, 158,000 operations per CPU-second, and 116 bytes on disk per record and copy. The sweep's was
a run on 64 nodes, also of a build before 0.2.0, which mostly swept. All its CPU time is charged to the sweep, 7.9 ns
per byte. Machines are assumed to have 16 cores and 10 Gbit/s. Each needs 850 GB of disk.

| Projected | SSD of 1,000 MB/s, results in 15 min | One disk of 150 MB/s, results in 60 min |
|---|---|---|
| Options | the defaults | `--disk-mb-per-second 150 --result-minutes 60` |
| Sweep reads per machine | 524 MB/s | 131 MB/s |
| Billions of operations per hour that disk, CPU and network allow | **264**, 431, 662 | **10**, 544, 662 |
| Target | 20 | 2 |
| Export at the disks' bandwidth | 7 min | 47 min |

The sweep dominates, and the model has no seeks. A spinning disk below 135 MB/s misses the target,
so that column has little margin.

**Check against 64 nodes.** The model assumes that an operation costs the same in a larger cluster. From
8 to 64 nodes on equal machines, with a build before 0.2.0, bytes sent per operation rose by 1.4% and CPU time by 15%. With those
factors, the disk is still the limit in both columns. That run had a small table and a low rate. It does
not check the disk bytes, the balance under a full flood, or one node that sweeps at 524 MB/s.
