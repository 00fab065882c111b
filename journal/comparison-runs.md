# Measuring against RocksDB and the baseline

## Problem

buftree had one or two runs per profile and mix, on other machines than RocksDB's, and none against the
tag `baseline`. A standard-size run on `hdd` takes 33 minutes, so three systems in turn, three times,
take five hours. Two were available.

## Side by side instead of in turn

The runs are limited by their disk caps, so three or four ran at once, as disk space allowed.
[The manual](../benchmarks/results/README.md#order-and-machines) has the order. As a check of the method, deferred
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
