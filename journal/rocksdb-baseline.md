# The RocksDB baseline

buftree's figures meant little without a peer that does the same job at its best. The peer is one
node of a range-sharded RocksDB: two replicas' updates, one replica's queries, the same caps.
[The manual](../docs/internals/benchmarks.md#comparison-with-rocksdb) has the method, and [the reports](../benchmarks/results/README.md) the full-size results.

## Design of the deferred mode

The obvious design writes some batches, stops, and answers their queries in one pass. It leaves the
read cap idle while writing and the write cap while reading, and an earlier one-replica prototype of
it reached only 28,000 operations/s on `hdd`. Overlapping one cycle's pass with the next cycle's
writes doubles the delay. Since the results are inexact anyway, the peer uses a circular sweep that
queries join at any point, so that it reads the table only once per delay bound. Compaction reads
are limited to 1 MiB/s while the sweep is late; the kernel's throttle has no priorities.

Exact deferred results would need a snapshot per batch, or the version in the key. Both keep every
overwritten version until its readers are answered, which is buftree's horizon. It was not built:
the inexact mode is an upper bound for it. On `steady`, 12% of its lookups return something other
than a sequential run does; on `growth`, 0.3%.

A closed loop needs no rate search, but universal compaction runs at twice its sustainable rate for
the first minutes. So `steady` is measured from the end of one full compaction to the end of another.

## Trials

Single runs under external caps. Unless noted, they are at quarter scale: 8 million records per
replica, and a quarter of the batch size, delay bound, memtables and block cache. The machine had a
load average of 40 to 80 on 32 cores, so rates that leave the read cap unused are pessimistic.

### Compression

Bytes per record in a compacted replica of 4 million records. With 32 million it is 61.

| Codec | Block | Bytes |
|---|---|---|
| zstd 1 | 8, 16, 64 KiB | 66.8, 65.5, 64.4 |
| zstd 1, restart interval 1,024 | 64, 256 KiB | 64.0, 63.8 |
| zstd 3, restart interval 1,024 | 64 KiB | 64.2 |
| LZ4, restart interval 1,024 | 64 KiB | 75.8 |

zstd 1 it is, for tables and the log. Block size hardly matters, so it is chosen for I/O and memory.

### Deferred, `ssd`, `steady`

| Compaction | Operations/s | Read, written per operation | Mean bytes per record |
|---|---|---|---|
| Universal, merging 8 or more runs by size ratio 50 | 96,700 | 654, 327 | 104 |
| Leveled, 12 files in level 0, multiplier 4 | 102,700 | 583, 326 | 97 |
| Universal, merging 8 to 12 runs of similar size | 115,500 | 569, 298 | 108 |
| Universal, no intermediate merges | 113,900 | 587, 273 | 109 |

Reads are the limit. The first policy merges each new group into the previous result, again and
again. The last one was chosen although it is second here: it has up to 50 runs, and the sweep wastes
read-ahead per run and partition, which weighs four times as much at quarter scale. Two trials of
trimming that read-ahead were lost when another program exhausted the machine's memory.

At full size, 128 MiB of memtables with 256 KiB of read-ahead was killed by the memory cap when the
first two full compactions opened about 30 runs each. The tuning has 112 MiB, blocks of 32 KiB, and
the smallest read-ahead that the request cap allows. That was still too tight: it relied on about
50 MiB of libraries being cached outside the cgroup, and on fresh machines 8 of 12 runs were killed.
They were repeated with 320 MiB. Memtables of 64 MiB would probably fit, and were not tried.

### Deferred, `ssd`, `growth`

| Intermediate merges | Last level rewritten at | Operations/s | Read, written per operation |
|---|---|---|---|
| none | +50% | 73,500 | 890, 467 |
| none | +100% | 58,800 | 950, 505 |
| 10 to 14 runs | +50% | 66,000 | 1,017, 571 |
| 10 to 14 runs | +100% | 108,200 | 522, 345 |

These windows hold one or two full compactions, and the order mostly shows how many. There is little
garbage to collect on `growth`, so the tuning takes RocksDB's default of +200%, which a run of four
delay bounds does not reach. That leaves some work unpaid, in RocksDB's favour.

At full size this tuning saturated neither cap, at 105,000 to 206,000 operations/s on the loaded
machine. The writer was blocked two thirds of the time, partly because memtables that use all their
memory stall it during a flush. Memtables of 32 MiB were about a third faster in a simultaneous pair
of runs, but at a load average of 145, and that run stalled at its end. With `unordered_write` added,
two of two runs hung within seconds; the cause was not investigated. On quiet machines the
tuning then reached 87% of the read cap on `ssd` and 94% on `hdd`, so little is left to gain there.

### Per batch

| Profile, mix | Block size | Operations/s | KB per read |
|---|---|---|---|
| `hdd`, `steady` | 64, 128, 256 KiB | 1,270, 2,340, 1,920 | 54, 154, 396 |
| `hdd`, `steady`, full size | 384 KiB | 1,860 | |
| `hdd`, `growth` | 64, 128, 256 KiB | 1,600, 2,450, 2,300 | 47, 120, 339 |
| `ssd`, `steady` | 8, 16, 32 KiB | 12,200, 13,000, 13,300 | 5, 10, 22 |
| `ssd`, `steady`, full size | 32 KiB | 14,200 | 21 |
| `ssd`, `steady`, filters on the last level too, less cache | 16 KiB | 14,500 | 10 |

The best size makes a read 164 KB on `hdd` and 16 KB on `ssd`, where both caps bind; `MultiGet` joins
adjacent blocks. The tuning has 144 and 24 KiB, and filters on all levels, which gain 12%.

At full size on `ssd`, with the machine at a load average above 100, three runs gave 7,500 to 13,800
on `steady` and 12,300 to 20,800 on `growth`. Their undisturbed intervals had 17,000 and 27,000, so
they are left out of the results, where they would flatter buftree. Three more, at a load average of
70, gave 12,700 and 20,100 but read only 46 and 54 MB/s. Runs with delay bounds of 65 and 200 s were abandoned for the same reason.

Not tried: dictionary compression, BlobDB, and the incremental universal compaction. Buffered table
writes would escape the cgroup v1 throttle, so all table I/O is direct.

## buftree 0.1.0 on `ssd`

The first full-size run, `steady` on two nodes at a load average of 45, was stopped in its warm-up.
At 167,000 operations/s per node the result delay was 140 to 155 s against the bound of 100 s, while
the disk was busy with reads for only 42 to 50% of the time. The single sweep, which did not overlap
reading and joining, was the limit.
