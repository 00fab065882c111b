# The export's tail

## Problem

An export on 1,000 nodes took 246 s, although the disks were nearly idle after 70 s. With 8 billion rows, 13 of 250 clients were still reading after 500 s.
Ordinary endpoints took 1 to 20 s, and those of the widest striped range 100 to 490 s, also with idle disks.

The first guess was the hot range of that run. But the table has 119 striped ranges without one, from its largest merchants: 262, 134, 62, and mostly 8 stripes wide.
`simulate_scale --phases load,flood,export --hot-fraction 0.3` reproduces the tail. On 256 nodes, half of the clients finish in 19 s and the last in 112 s.

- **The gateway fetched one stripe at a time.** About 32 KiB of consecutive keys share a stripe, and a merge of 262 stripes buffered 16 KiB of each.
  So every such chunk cost a round trip, and every refill waited for the slowest node.
- **A stripe's scan waited for a turn on its node,** behind scans of whole shards. It returned 256 KiB, idled while the gateway merged, lost its reader with the
  read-ahead, and queued again.

## Changes

The simulations are deterministic, so each figure is one run. They have 8 MiB/s per disk, two cores per 4 nodes, and no cap on requests.
From the second row on, development builds exported one state with one change left out, and from the third with 16 threads per client. The last column has a starved host.

| Change | 64 nodes, s | 256 nodes, s | 128 nodes, s |
|---|---|---|---|
| 0.8.0, with 4 threads per client | 35 | 112 | |
| The gateway reads ahead in the stripes whose buffers end at the lowest keys, with 4 threads | 32 | 29 | |
| All changes that the build had | 25 | 24 | 14.8 |
| Without small readers for stripes | 33 | 30 | 23.9 |
| Without reading a stripe's next chunk when half of one remains | | | 17.1 |
| Without a worker of their own for small readers | | | 17.7 |
| The disks' time for one copy | 8.3 | 6.1 | 5.4 |

The simulated disks read 1.5 to 1.9 times that copy even so, since their blocks are not scaled down as far as the data.

Two smaller changes were measured with the shares of `export --share`, which put more scans on a node at once. A node evicts the idle cursors of later keys first, so that all nodes
prefer the same merges: 2 to 8% in three simulations, and nothing with consecutive shares. A scan starts on the replica with fewer scans: 1 to 9%.

On 128 nodes with the landed changes, the export took 28 s instead of 58 with 4 threads, and 16 instead of 32 in a later export with 16. The disks' time was 8 s.

### Processes

`benchmarks.export_time` ran 8 nodes with 8 MiB/s and 200 IOPS, on cores with a load average of about 100 from other work. Old and new mostly ran at the same time, on separate clusters.

| Table | Client | Before, s | After, s | Disks' time, s |
|---|---|---|---|---|
| Striped, merged; one run | CLI, Python, Flight | 11.8, 9.8, 8.7 | 10.9, 6.7, 7.5 | 6.2 |
| Unstriped, merged; one run | CLI, Python, Flight | 7.5, 9.6, 6.9 | 8.3, 10.8, 6.8 | 6.3 |
| Half striped, right after its load; 32 threads | Flight | 41.5, 44.0 | 46.5, 35.8 | 12.5 |

Right after a load there is thus **no clear gain**. The nodes read 1.2 to 1.6 times the table instead of 1.8, but in 39,000 to 51,000 requests instead of 17,000 to 20,000, and reach their cap on those.
Before a stripe's chunk had two credits instead of one, that case took 42 s with 32 threads, and 49 and 48 s with 64, against 63 and 43 for the old code. So that step is within the noise too.
Half a seek's bytes more for each run of a small reader gave 35 s against 36, and was not kept.

## What did not help

| Option | Result |
|---|---|
| Larger fetches from a stripe whose last one was slow | 18.4 s against 14.8 |
| Preferring the replica that is not starved | No change; dropped |
| The benchmark divides the endpoints as `export --share` does, and reads the largest first | 21.3 s against 14.8; equal on 256 nodes, and 21 against 25 on 64 |
| The same, with each client starting at another part of the table | 35 to 37 s against 22 to 26 |
| 8 or 16 threads per client instead of 4 | Between 19% slower and 7% faster on the same state |

The benchmark is therefore unchanged. Consecutive shares limit the merges of a wide range to two for each of a few gateways.

## What remains

- No run on 1,000 nodes has these changes yet.
- One endpoint of a wide striping has up to 256 MiB, and one thread merges it. That took 24 s in the simulation, so a table that the disks read in 6 s cannot meet twice their time.
- A node has memory for 32 cursors, and for about 10 small readers over 20 runs. Right after a flood, a node with more stripe scans opens a reader for each chunk, at one request per run.
- Merges read at the disks' cap for three minutes after the flood on 1,000 nodes, and share them with an export that starts then.
