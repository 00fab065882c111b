# Several writers for one export

## Problem

At 1 µs of client CPU per row, a 30 TB table takes 65 CPU-hours to write as Parquet. It needs several
machines, and one of them will fail before the end. The first version had one writer, and removed
all parts after an error.

## Options

| Option | Outcome |
|---|---|
| The cluster assigns ranges and records progress | Rejected. Thousands of parts would go through the control log, which cannot know whether a file is durable |
| Fixed shares only | Kept as `--share`, for writers without a shared directory. Alone it leaves a dead writer's share undone, and needs a last step by hand |
| Claim files with leases | Rejected. A paused writer whose lease has ended still writes, and part boundaries depend on how the stream was cut |
| A lock on a log for each range | Chosen. The kernel or the NFS server ends the claim with its process, and taking a lock makes an NFS client read that file again, so the log is current |

Progress is a ticket, which the gateway sends with every record batch anyway. A part is committed
before its log line, so a crash between the two only writes that part again.

- Resuming is explicit. By default it would return an older sequence number than the latest
  acknowledged one, which is what a plain `export` promises.
- Pinning an expired sequence number again has a trap: if the table was created anew, the old tickets
  are outside its keys, and every range would read as empty. The first key is compared to catch that.
- A pin lasted 10 minutes without use, which is too short for an operator. It now has its own timeout.
- SHA-256 takes 2 to 4% of the writer's time, and `sha256sum` can check it.

The tests run several writers on one machine. No run has used NFS.

## The client's speed

8M rows from 4 nodes, three alternating runs on a machine with a load average near 200: 9.1 to 9.9
CPU-seconds before, and 8.3 to 8.5 with checksums, smaller dictionary pages and larger encoder batches.
That is 1.05 µs per row, or about 1.2 cores for each disk that reads 64 MiB/s.

To see whether the client limits an export, 2 nodes with capped disks exported 375 MiB, alternately to
a reader that discards the rows and to `export`, at a load average of 120 to 150. Runs during which the
nodes were still merging are left out.

| Cap | Discarding reader | `export` |
|---|---|---|
| 32 MiB/s | 6.0 s twice, 98% of the cap | 7.7 and 7.8 s, 75% |
| 16 MiB/s | 12.0 s three times, 98% | 12.4 to 13.3 s, 88 to 95% |

The difference does not grow with the duration, and was 0.5 s with the output in memory, so it is
probably the start and the last syncs. No export of minutes was measured. Starting the writeback every
4 MiB gave 12.5 to 13.8 s, and was not kept.

## Idle disks

Every scan read its shard's first replica. On 4 nodes an export took as long as the node with the most
such bytes (297 of 1,074 MiB). On 8 nodes the totals were even, but 16 consecutive shards often left
some disks without a scan. The table has shares of the bandwidth, on 8 nodes of 6 MiB/s.

| Policy | 16 threads | 32 threads |
|---|---|---|
| Always the first replica | 73, 75, 73% | 89, 89% |
| The replica with fewer scans; move when the counts differ by 2 | 83, 86% | 81, 79% |
| The first replica, unless another has no scan; move only to such a one | 82, 88, 84% | 89, 89, 84% |

The third was chosen, with 32 threads by default. Balancing the counts was a wrong guess: every move
discards a read-ahead, so that 11% more bytes were read, and a disk with one scan is as busy as one with
five. More threads alone do as well as routing, but a cluster of 64 nodes would need 256. The nodes count
the scans, because a gateway sees only its own. The figures for 4 nodes below are from the second
policy; the first gave 83 to 88% there.

## Striped intervals

One writer thread encodes about 1.7M rows per second, which is three disks of 32 MiB/s, so one endpoint
would limit any interval with more stripes. The gateway now divides it by the sizes in its first stripe.
Each range has at least 1/32 of the bytes before it, so terabytes take a few hundred calls. The simulator
tests this. Its gain in time was not measured.

## Beside the flood

The figures are [below](#rates-at-a89de9c). The disks read at 84 to 97% of their cap in
these runs, against 66 to 69% without exports. A scan drops to
background priority only once the sweep is late. Dropping it earlier was not tried.

## Rates at `a89de9c`

```sh
buftree cluster start --dir /tmp/cluster --nodes 4 --disk-bandwidth 32MiB --disk-iops 200 --result-deadline 36s
flood="buftree bench flood --cluster /tmp/cluster --table flood --result-delay-bound 45s --warmup-seconds 30"
$flood --records-per-node 5000000 --rate 440000 --seconds 120 --json
python -m benchmarks.export_rate flood --cluster /tmp/cluster --bandwidth-mib 32   # once the disks are idle
python -m benchmarks.export_rate flood --cluster /tmp/cluster --seconds 125        # beside a flood
```

The clusters have two copies and nodes of 256 MiB. They ran on one machine with 32 AMD EPYC cores and a
load average of 100 to 150, at commit `a89de9c` and its drafts, which precede 0.2.0. The tables are small, so the start and
the last syncs take several percent of an export.

**Alone.** The share is one copy of the table, divided by the command's time and all disks' bandwidth.
The target of 90% was missed by a few points.

| Nodes, cap, one copy | `--threads` | Seconds | Share |
|---|---|---|---|
| 4, 32 MiB/s, 1,079 MiB | 16 | 9.3 to 9.8 | 86 to 91% |
| 8, 6 MiB/s, 642 MiB | 32 | 15.0 to 16.0 | 84 to 89% |
| 8, 6 MiB/s, 642 MiB | 16 | 15.2 to 16.3 | 82 to 88% |

**Beside the flood**, on the 4 nodes, with one export after another. Each row is one run of 120 s at a
fixed rate, with every result checked. The bounds are 1 s and 45 s. No run, with or without exports, was
long enough for the buffers to level off.

| Offered ops/s | Exports | Achieved | Acknowledgement p99 | Result delay p99 | The exports' share |
|---|---|---|---|---|---|
| 440,000 | none | 440,000 | 0.8 s | 37 s | |
| 500,000 | none | 499,000 | 1.1 s | 40 s | |
| 252,000 | 16 threads | 252,000 | 0.6 s | 41 s | 31 to 58% |
| 310,000 | 16 threads | 207,000 | 4.2 s | 80 s | 23 to 31% |
| 310,000 | 32 threads | 310,000 | 2.6 s | 51 s | 22 to 32% |
| 350,000 | 32 threads | 348,000 | 2.1 s | 46 s | 28 to 50% |

The target is that the flood keeps 70%. It kept 57% within its bounds. At 70% and above it missed them,
on a machine whose load also delays acknowledgements, so the target is not shown to be met.
