# The baseline

Commit `1b78dd7`, tagged `baseline`, is the first on which the standard run completed. Later versions
are measured against it.

```sh
buftree cluster start --dir DIR --nodes 8 --disk-bandwidth 32MiB --disk-iops 200 --result-deadline 160s
buftree bench flood --cluster DIR --rate 640000 --warmup-seconds 200 --json
```

One run, seed 3222508274, on one 32-core AMD EPYC virtual machine. Compilers and tests kept its load
average between 40 and 90, so the CPU figure is pessimistic. The disk caps are buftree's own.

| Figure | Value |
|---|---|
| Offered and acknowledged | 80,000 operations/s per node |
| Completed, with results | 70,625 operations/s per node |
| Acknowledgement p99 | 0.21 s |
| Result delay p99 | 177 s |
| Checked | 834 million rows of 617 million operations, 0 mismatches |
| Peak memory | node 195 MiB, gateway 85 MiB, coordinator 47 MiB |
| Bytes per operation | 382 read, 194 written, 424 sent |
| Written per logical byte and copy | 1.74 |
| Operations per server CPU-second | 151,000 |
| Disk per node | reads 30.6 MB/s in 136 requests/s; writes 15.6 MB/s in 28 |
| Load | 256 million records in 477 s, and 132 s more to drain |

The run was within both delay bounds but not yet steady. It began from fully merged leaves, and the
buffers were still filling: result delay rose from 93 s in the first third to 167 s in the last, and
disk use from 73 to 86 bytes per record. A warm-up of 200 s is too short for this table.

Reads are the limit, at 91% of the bandwidth cap. Writes use 46% of theirs.

## What went wrong on the way

- The first attempt filled the machine's disk and was stopped. The run needs about 45 GB.
- An attempt at 105,000 operations/s per node on four virtual machines was stopped in its warm-up,
  with acknowledgements 6 to 8 s late. Nodes were spooling results, so the single client's machine was
  probably the limit. It says nothing about the servers.

## Standard runs without a report

At `f0fa126`, 8 nodes on 8 machines with 8 cores took 100,000 operations/s per node for 200 s of warm-up
and 480 s of measurement. The 47 progress lines of the first of 8 client processes showed at most 0.25 s
to acknowledge, at most 180 s for results, and no mismatch. The machines were released before the
processes had exchanged their observations, so there is no p99, trend or total, and the
earlier run stands. At `47b2d0d`, the same rate overloaded 8 machines with 2 cores.

## The caps, seen from outside

buftree's own caps and counters hold when the kernel only counts. With two nodes of version 0.1.0 on
`hdd` and both directions saturated, the highest 10-second rate was 0.4% above the cap. The byte
counters were within 0.3% of the kernel's, and read requests within 4%. The kernel counted 1.8 times
as many write requests, at most 94 per second, because it splits large ones and counts syncs.
