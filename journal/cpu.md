# CPU time per operation

## Problem

The target is 2,000 ns of server CPU time per operation. Version 0.1.0 took 4,300 (4 nodes, 4M
records each, `none`, `steady`, 1M operations/s). Version 0.2.0 reached 308,000 to 341,000 acknowledged
operations per CPU-second with 8M records each, and about 180,000 completed ones under the `hdd` caps.
A `perf` profile of that run, which summed to 4,800 ns:

| ns per operation | Nodes | Gateways | Coordinators |
|---|---|---|---|
| Kernel; of which waking threads | 690; 280 | 556; 283 | 106; 63 |
| Byte planes and their bookkeeping | 655 | 34 | |
| Zstandard | 145 | 48 | |
| `malloc` and `free` | 190 | 122 | 13 |
| `memmove`, `memcmp` | 390 | 94 | |
| Merging, joining, sorting | 670 | 50 | |
| Checksums | 120 | 29 | |
| Arrow to entries, entries to Arrow | | 290 | |
| All | 3,170 | 1,420 | 225 |

Three surprises. Zstandard ran although no benchmark block is stored with it: lookups and ranges have
keys of different lengths, so every query block looked like text and was compressed twice on trial.
The allocator was as large as the whole conversion from and to Arrow. And 118 ns went to growing the
strings of result rows.

## Each change by itself

The machine had 32 cores and a load average of 50 to 150, at which whole-cluster runs differ by a
quarter. So the stages were timed in one thread, on the benchmark's records, with the four builds
sharing one pinned core. Each cell is the range, over three runs, of the fastest of three passes, in
ns per entry. Each column adds one change to the one before it.

| Stage | 0.1.0 | Blocks | Merges | Tiles, generator |
|---|---|---|---|---|
| Validate and encode rows | 81 to 100 | 81 to 100 | 78 to 98 | 83 to 98 |
| Sort and compress a segment of updates | 121 to 134 | 102 to 148 | 103 to 149 | 106 to 156 |
| The same, of queries | 132 to 140 | **55 to 59** | 57 to 62 | 65 to 86 |
| Decode a segment | 29 to 30 | **22 to 24** | 21 to 23 | 22 to 28 |
| Sort and compress updates in a node | 96 to 108 | **72 to 85** | **63 to 73** | 66 to 73 |
| The same, queries | 177 to 185 | **68 to 70** | **57 to 61** | 56 to 60 |
| Flush 25 runs | 164 to 197 | **142 to 152** | **122 to 127** | 119 to 132 |
| Merge into leaves | 97 to 100 | **82 to 84** | **71 to 73** | 70 to 75 |
| Scan keys | 27 to 28 | **23 to 24** | **17 to 19** | 16 to 18 |
| Join, per operation, at 3 entries each | 286 to 308 | **251 to 261** | **206 to 225** | 201 to 226 |
| Results to Arrow | 95 to 102 | 98 to 108 | 89 to 102 | **39 to 46** |
| Benchmark client: generate, per operation | 188 to 199 | 192 to 202 | 194 to 201 | **124 to 128** |
| Benchmark client: check, per operation | 435 to 456 | 457 to 470 | 470 to 473 | **310 to 318** |

- **Blocks** (commit `35b4645`). `BlockEncoder` compares its methods on the first blocks of a run,
  then on every 32nd, and at once if a block compresses much worse than the last comparison did. It
  takes pointers, so sorted entries need no copy. Tiles are 32 rows high, also for fields under 16
  bytes, and planes that share a mask share its shuffle indexes. Sizes changed by at most 0.4%.
- **Merges** (`73c3616`). The loser tree keeps the winner's prefix in registers. Staged entries merge
  from both ends without branches. The join reserves its rows, and looks at its active ranges only
  when one can have ended.
- **Tiles.** Results become columns 128 rows at a time, after one prefetching pass instead of two.
- **Generator.** Amounts come from a table of quantiles, and Zipf ranks from a polynomial, instead of
  `log`, `cos` and `exp`. The distributions are the same, but the records of a seed are not.
- **tcmalloc** gained 13% of the whole cluster's CPU time; see [allocator.md](allocator.md).
- **Writes of 512 KiB to clients**, instead of 64 KiB, were not measured alone. With tcmalloc they
  took the gateways' kernel time from 556 to 219 ns.

## Failures and options not taken

- Writing nulls without branches did not speed up the encoding of rows. In the flood only rows that
  are not inserts have nulls, so those branches were predictable all along.
- Passing pointers to the block codec did not measurably speed up segments of updates. The cache
  misses of the sorted order only moved from the copy to the transposition.
- AVX-512 has instructions for compacting and expanding bytes, but would need a second copy of the
  kernels and a run-time choice.
- Compressed results would save about 120 of the 440 bytes sent per operation, and cost about 70 ns
  per row. A node at its disk caps sends under 100 MB/s, so the network is not the limit.

## Wide inputs

The first run of `benchmarks.wide` showed that the servers were rarely the limit.

- `submit --results` took 3 to 5 times as long as plain Flight. One thread received rows, sorted them
  by `memcmp`, appended them to Arrow builders a cell at a time, and encoded Parquet. It now sorts by
  radix, gathers by column, and spills and writes several batches at once.
- The Python client could not read results while it submitted; it now has `execute_many`.
- Incompressible values and text paid for a trial of both compression methods in every block.
- The first version of the checker joined 360,000 limited ranges with all 100,000 records in their
  bounds, and DuckDB took all 125 GB of the machine. It now has a memory limit, and the ranges are
  narrow.

Mixed batches in thousands of operations per second, one run each on an otherwise quiet machine
beside a flood, for version 0.1.0 and commit `8750304`. The latter includes changes to the tree.

| Workload | Command line | Plain Flight |
|---|---|---|
| `batch-100k` | 294 to 903 | 1,060 to 1,430 |
| `batch-10m` | 520 to 913 | 1,110 to 1,830 |
| `record-24` | 562 to 1,430 | 1,870 to 2,400 |
| `record-4k` | 7.7 to 12.4 | 30 to 21: worse |
| `record-1m` | 0.15 to 0.14 | 0.13 to 0.18 |
| `string-keys` | 174 to 684 | 769 to 1,010 |
| `incompressible` | 177 to 393 | 401 to 651 |
| `nullable-40` | 80 to 298 | 349 to 400 |
| `overwrites` | 808 to 1,130 | 729 to 1,230 |
| `wide-ranges` | 0.094 to 0.29 | 0.36 to 0.77 |
| `limited-ranges` | 55 to 127 | 199 to 219 |
| `lookups` | 335 to 1,450 | 998 to 2,340 |

## A misleading measurement

With 2M records per node on the overloaded machine, single runs reached 363,000 to 444,000
operations per CPU-second. The quiet runs with 8M records gave 265,000 to 292,000. The small table
needs fewer merges, and in the longer of those runs the results lagged, so part of their cost fell
after the measurement. A run at 32M records per node was cut off by its 190 s timeout.

## Kernel time

A second profile, with call stacks, had a third of the time in the kernel. For 1.6M operations,
4 nodes and 2 gateways made 21,000 context switches, 6,500 sends, 28,000 calls of `epoll_wait` and
6,800 of `timerfd_settime`. Three clusters then ran at the same time on the loaded machine, once, with
2M records per node in `tmpfs`, at 400,000 operations/s and a delay bound of 12 s. Each row adds one
change.

| | Operations per CPU-second | CPU-seconds of nodes, gateways |
|---|---|---|
| Workers wake in FIFO order | 199,000 | 31.1, 12.4 |
| The worker that was busy last takes the job | 202,000 | 31.1, 12.0 |
| Transparent huge pages for the heap | 214,000 | 30.4, 10.9 |
| Frames to the process itself skip the socket (a later run) | 213,000 | 29.8, 11.4 |

Only huge pages gain more than the noise, and the peak memory was the same. The last change saves
one slice transfer in N on N nodes: 401 bytes sent per operation here, against 423 to 444.

- **A failed experiment.** Six clusters ran at once on an idle machine, to compare these changes,
  thread caches of 1/16 of the budget, and trimming the heap at 84% instead of 75%. They saturated the
  one disk, results lagged by 50 to 118 s, and the two runs of a variant differed by up to 64%. The
  last two variants raised a node's peak to as much as 220 MiB of 256, and were dropped.
- **Not tried, with their share of the profile.** Passing DATA frames to the socket without nghttp2's
  copy, 1%; slices without a copy, 0.5%; cancelling timers that are no longer needed, about 1%;
  AVX-512 for the byte planes, at most half of 8%.

## Wake-ups

The target under caps is 3,300 ns per completed operation. The following runs shared 4 cores of a machine with
a load average of 45 to 90, without hardware counters. Single runs differ by a quarter, so variants ran at the same time.

```sh
buftree bench flood --nodes 2 --hosts 2 --profile hdd --mix steady --memory 128MiB --records-per-node 2000000 \
    --result-delay-bound 16s --rate 200000 --drain-seconds 3 --warmup-seconds 12 --seconds 26 --seed 7 --json
perf record -e cpu-clock -F 1999 -g -p PIDS -- sleep 20
perf record -e raw_syscalls:sys_exit -e sched:sched_switch -p PIDS -- sleep 4
```

| ns per operation, before | Nodes | Gateways | Coordinators | etcd |
|---|---|---|---|---|
| buftree's own code | 1,500 | 470 | 110 | |
| Kernel | 1,070 | 730 | 310 | 570 |
| tcmalloc | 230 | 210 | 35 | |
| libc, mostly `memmove` and `memcmp` | 260 | 130 | 60 | |
| All | 3,180 | 1,700 | 670 | 930 |
| Context switches per second | 2,800 | 5,000 | 1,800 | 4,400 |

Switching and waking threads was the largest item, at about 15 µs each with `perf` attached. Copies in the kernel took under
100 ns. **The benchmark's figure leaves out etcd**, which took 0.19 cores for 33 appends per second, although
only 2 batches per second arrived.

| Change | Its own gain, from the profile's entries |
|---|---|
| The gateway collects 1 MiB of rows on the loop that receives them. Before, each delivery of about 65 KB crossed three threads, and a wait of 5 ms combined few. | With the next row, which was not measured apart: gateways switch 1,560 times per second, and their kernel time is 450 ns |
| `Post` wakes a loop through an eventfd, outside any lock, and up to 8 generations of callbacks share one poll | Gateways call `futex` 340 times per second instead of 3,400; nodes call `epoll_wait` 1,800 times instead of 2,900 |
| `/proc/self/statm` stays open | `openat` took 36 ns in nodes and 8 in gateways |
| [A higher threshold for trimming](allocator.md#page-faults-under-an-ordinary-flood) | up to 335 ns in nodes |
| Larger thread caches | 90 ns in nodes, 30 in gateways |
| [One append per batch](#one-append-per-batch) | within the noise at 2 batches per second |

| All together; three simultaneous pairs | Before | After |
|---|---|---|
| Operations per CPU-second | 227,000; 204,000; 177,000 | 277,000; 237,000; 225,000 |
| Nodes, ns per operation | 2,620; 2,830; 3,520 | 2,240; 2,590; 2,770 |
| Gateways | 1,290; 1,490; 1,510 | 900; 1,090; 1,100 |
| Node's peak memory, MiB | 101; 102; 104 | 111; 109; 109 |

That is 16% to 27%, and short of the target in this setting, where coordinators take 470 to 590 ns because the rate is
low. The profile is now flat: with generations, the largest entries of a node's 2,600 ns are decoding planes (170),
encoding them (135), the sweep's loop (120), matching queries (90), `memmove` (90) and `memcmp` (85).

- **No gain, and removed.** Reserving a stream's result buffer by the size of its previous one, and comparing
  keys inline in `RunCursor::Seek`. A profile with call stacks had suggested 90 and 20 ns. In a simultaneous pair,
  the allocator took 160 and 161 ns, and `memcmp` 84 and 81.
- **Buffer pools were not built.** With call stacks, no other caller had over 15 ns of the allocator's time. The
  costs were those of its two settings.
- **Results as column blocks were not built.** All conversion to Arrow takes about 130 ns, and nodes would take over part of it.
- **Not tried, with their share.** nghttp2's two copies of each result, 32 ns. Nodes still deliver about 65 KB at a time.
  Timeouts of calls that have ended still wake their loop.

## Cache misses

The flood of [Wake-ups](#wake-ups), with 3M records per node at 160,000 operations/s, took 3,240 ns per operation in nodes
and 1,280 in gateways, at a load average of 100. The largest entry, 196 ns, was the copy of a value into a merge's output. Its
samples were on the loads: a merge reads five arrays of each of dozens of decoders, which the processor does not prefetch.

| Change | Its own gain, in ns per operation, from the entries of simultaneous profiles |
|---|---|
| A cursor prefetches its next headers, key and value | about 150 in nodes. In `pass_benchmark`, the medians of a merge were 211 ns per version without the values' prefetch, 188 without the others', and 165 with both |
| A stream's rows are preallocated from 1 KiB on, not 16 | 22 in nodes, besides the allocator's part |
| Thread caches of 1/32 of a budget from 128 MiB on; a range query that is not cut is not copied | together 60 in nodes, and 24 in gateways |
| The heap limiter measures the resident code at most every 20 ms | about 20 in nodes, and 18 in gateways |
| The decoder prefetches its output | 22 in nodes |
| Huge pages from 128 MiB on, not 256 | none in the profiles; the runs' totals were 4,520 ns with and 4,900 without. Nodes reach the limiter's target sooner, and then spend 20 to 70 on page faults |

All but the decoder's prefetch together took nodes from 3,240 to 3,110 ns, and gateways from 1,280 to 1,200, per offered operation. The
new build also completed 8% more operations in that window. **That is far from the target of 3,300 ns in all.**

- **No gain.** Prefetching the output of the run writer and of the join, and the planes of the decoder.
- **Decoding only the returned rows' values was not built.** A sweep of this flood returns rows from nearly every group of 32, and
  a merge needs all values.
- **Results as column blocks were not built.** The gateway's conversion takes about 150 ns, and coding those rows would add about as much.
- **Forwarding compressed blocks was not built.** A holder's decoding, slicing and the receiver's checks take about 150 ns together.
- **What remains in a node:** merging and joining 650, block coding 700, the kernel's sockets 170, disk requests 230 and
  scheduling 200, `memcmp` 110, `memmove` 100, checksums 100, the allocator 180. No other entry has 60.

## One append per batch

`BeginUpload` appended an empty command to learn the current table, and the commit appended again.

| Option | Objection |
|---|---|
| Refresh during the upload | It leaves the path of a large batch, but not of a small one, and the append remains |
| Never refresh | A gateway that has long been cut off would take a whole batch and answer "unknown" instead of "refused" |
| **Refresh unless a command of this gateway was appended in the last 2 s** | A batch may be refused once if its table was replaced and the gateway has not seen that yet |

Safety does not depend on the 2 s. The commit names the table's id and the avoided ranges, and the log checks both. The
one answer that bypasses the log is "invalid", which an old schema could cause. So the gateway refreshes before it
gives that answer, and refuses the batch instead if the table's id has changed.

With `python -m benchmarks.wide --workloads light-load --scale 0.2 --nodes 2`, in three alternating pairs that include
the changes above, the median acknowledgement took 25.2, 14.1 and 14.3 ms before, and 10.5, 12.0 and 11.9 ms after.
The result's p99 was 258, 131 and 126 ms before, and 139, 140 and 143 ms after.

## The clients

On 8 nodes of an idle machine, version 0.2.0's command line and Python ran mixed batches at 35% and 44% of plain Flight's
2.4 million operations per second. Python exported at 22% of it.

- The command line's sorter had 128 MiB, so it sorted and copied a flood's rows twice, and stopped the stream
  for each spill. Its memory and its writers now grow with the machine. A query with one row needs no key comparison.
- Python divided rows by batch on the thread that receives them, at about 120 ns per row. Other threads do that now.
  A radix sort by `op_index` replaces the comparison of all key columns, except for queries whose rows are out of order.
- `open_reader` reads the start of 8 ranges ahead. That gains little once ranges are far larger than its 32 MiB.

```sh
python -m benchmarks.wide --workloads batch-100k --scale 1.5 --records 1000000 --nodes 2 --dir /dev/shm
```

| Three alternating runs, with the servers on the same 4 loaded cores | Before: seconds | After | Before: client's CPU-seconds | After |
|---|---|---|---|---|
| Mixed, command line | 4.2; 3.7; 6.5 | 3.8; 4.4; 4.2 | 3.8; 4.4; 5.3 | 3.9; 4.0; 4.1 |
| Mixed, Python | 3.3; 5.1; 4.1 | 3.0; 3.6; 4.2 | 2.0; 2.3; 2.7 | 1.9; 2.2; 2.4 |
| Mixed, plain Flight | 1.6; 2.2; 2.3 | 1.6; 2.3; 2.5 | 0.8; 0.8; 1.0 | 0.7; 0.8; 0.7 |
| Export, Python | 0.27; 0.41; 0.44 | 0.14; 0.20; 0.20 | | |
| Export, plain Flight | 0.15; 0.18; 0.21 | 0.17; 0.23; 0.18 | | |

Python's export now equals plain Flight's. For mixed batches this setting shows little, because all cores are busy and
most of the changes add threads. **The gap on an idle machine has not been measured again.** The command line alone, with
those files on one cluster, took 5.9 and 5.9 CPU-seconds before, and 4.1 and 4.9 after. Of what remains, a quarter is in the kernel,
a sixth gathers rows, and a fifth compresses and checksums Parquet.

- **No gain, and removed.** Grouping each message's rows by batch while they are in the CPU cache: 4.5 and 4.0
  CPU-seconds, with more work on the one receiving thread.
- **No gain.** tcmalloc without releases (4.1, 4.0) or mimalloc's large pages (4.3, 4.1) for Arrow's buffers.
- **A wrong guess.** Python's comparison sort looked like its main cost. It took only about 120 ns per row with the
  final copy, since most rows arrive in order, and the radix sort saves about a fifth of that.
- **Not tried.** Several result streams per client. A batch of 10 operations takes about 2 ms of CPU time in
  Python, with no dominant function.
