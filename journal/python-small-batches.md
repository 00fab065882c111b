# Small batches in Python

## Problem

`execute_many` ran 145 batches of 10 operations per second, and the command line 740. It took 10 ms of
CPU time for each.

## Changes

1,000 batches of 10 operations, one run each, at a load average near 100:

| | Seconds | Client CPU-seconds |
|---|---|---|
| Before | 15.1 | 8.2 |
| Results of up to 2 MiB in all are sorted together. Each took some 30 calls of Arrow, and each call gives up the GIL | 11.2 | 4.8 |
| Upload threads are reused. `Thread.start` waits until the new thread runs, so starts were serial | 6.9 | 3.8 |

On an idle machine, three runs each, in thousands of operations per second:

| Batch size | Before | After | Command line | Plain Flight |
|---|---|---|---|---|
| 10 | 1.29 to 1.45 | 4.0 to 4.2 | 7.2 to 7.7 | 8.1 to 9.8 |
| 1,000 | 149 to 166 | 301 to 353 | 323 to 433 | 401 to 584 |

## What remains

Plain Flight takes 2.4 ms of CPU time per batch for the upload alone, and the client 4.5. Plain Flight
reads all results once at the end and unsorted; the client subscribes, sorts and confirms as they come.

## Light load before 0.2.0

```sh
PYTHONPATH=python python -m benchmarks.wide --workloads light-load
```

300 batches of 1,000 mixed operations, one at a time through a Python session, on an idle cluster
with the `ssd` caps and 2M records per node. The build is from shortly before `92a3865`, which precedes 0.2.0.

| From the submission | p50 | p99 | Maximum | Target for p99 |
|---|---|---|---|---|
| Acknowledgement | 11 ms | 18 ms | 39 ms | |
| Result | 58 ms | 200 ms | 255 ms | 250 ms |
