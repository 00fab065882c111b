# One node with many cores

## Problem

The benchmarks give a node 256 MiB and two threads, but a real one has 128 GB and many cores. In a
profile of one node with 8 threads and 4 GiB, the event loop had 25% of the CPU time, which allows
no more than 4 cores. It sorted every query, and made every system call and checksum of the network.
Two sizes were also wrong for a large budget: queries were sorted on the loop in batches of up to 1% of
the tree's memory, and updates became a resident run every 4 MiB, so that a flush would merge thousands.

## Changes

All with 8 cores, 4 GiB and one copy, in `tmpfs`; one run each. [The last section](#rates-by-cores-and-with-spare-memory) has the
method.

| | Event loop's share of the node's CPU time | Operations/s |
|---|---|---|
| Before; a profile on the loaded machine | 25% | |
| Workers sort queries, larger staging, no socket to itself; the same | 17% | |
| The same on the idle machine, with rounds of 16 MiB | 18%, or 84% of a core | 2.72M |
| A network thread, with rounds of 16 MiB | 9%, or about half a core | 2.93M |
| A network thread, with the default rounds of 4 MiB | 10% | 2.59M |

The network thread takes half a core too. It costs two thread switches per call, so nodes with fewer
than 6 threads do not have it. With TLS it also takes the encryption off the loop; that was not timed.

In these runs the sweep read 480 to 650 bytes per operation and finished 4 to 6 s before its deadline.
It added up the durations of concurrent passes, and so always believed that it was behind. It now
counts overlapping time once.

## Wrong guesses

- `top -H` showed the event loop at 100%. For a process's first thread it printed the total of the
  process. The benchmark reads `/proc/PID/task/PID/stat` instead.
- The rate of completed operations in a short window is no measure of a saturated node: results come
  in bursts, and windows of 20 s had from 0 to twice the acknowledged rate. The benchmark reports the
  acknowledged rate with the longest lag of the results.
- A larger budget was expected to lower the bytes moved. From 256 MiB to 4 GiB, with 32M records and
  400,000 operations/s, reads went from 305 to 366 bytes per operation and writes from 75 to 100. The
  runs lasted 60 s on an overloaded machine and had different result lags, so they saw different numbers
  of sweeps and merges. The large node used only 1.4 GiB. Longer runs, a table of 16 times the larger
  budget, and a longer `--flush-interval` have not been tried.

## Not done

A round is applied by one chain of steps per source, and nothing of round r + 1 is decoded while round
r is applied. A flush has one thread. Either may be the next limit; neither was isolated.

## Rates by cores, and with spare memory

```sh
python -m benchmarks.node_scaling --dir /dev/shm --result-deadline 15 --seconds 25
```

One node of 4 GiB with one copy and 32M records is pinned to its cores, and gets the `steady` mix as
fast as it acknowledges it. Each row is one run at `a71e948`. The first three ran at the same time, on
separate cores of an otherwise idle machine.

| Cores | Operations/s | Longest lag of results | Busy cores | Event loop's share of the CPU time |
|---|---|---|---|---|
| 1 | 888,000 | 59 s | 1.0 | 36% |
| 2 | 1,300,000 | 46 s | 1.8 | 36% |
| 4 | 1,690,000 | 19 s | 3.3 | 24% |
| 8 | 3,040,000 | 18 s | 5.0 | 12% |

Eight cores took 3.4 times the rate of one. With one or two cores, results fell far behind the deadline
of 15 s, so those rates are not sustainable. Eight cores are not all busy: a node applies one round at
a time. More have not been measured. On a larger machine, run
[several nodes](../docs/deployment.md).

```sh
python -m benchmarks.node_scaling --dir /dev/shm --cores 1 --gateways 1 --rate 200000 --seconds 20 \
    --records 20000000 --memory 4GiB
```

[Spare memory](../docs/internals/tree.md#spare-memory) caches the tree. In one run of that command on a development build of 0.3.0,
with about 1 GB of records, the node read
17 B and wrote 74 B per operation, and its peak memory was 1,900 MiB.
