# Reading the spool back

## Problem

On [1,000 nodes](many-machines.md) a node wrote 1.1 GB of results for 250 streams, and read them back in 80,427 requests of 13.6 KB.
At 200 requests per second that is less than its sweep produces. `SpoolTest` with 250 streams reproduces the size: 12.0 KB.

Three rules combined:

- A write took whatever each slow stream had, from the lowest id on, which was about one chunk.
- A stream was slow if it had delivered nothing for 1 s. With the routing level, a delivery on a starved machine takes that long, so all 250 streams
  were spooled although no client was slow. That cannot help: the disk and the CPU get more work, and the path is no faster.
- A stream that waited for its reads was slow again, so the state sustained itself.

`status` took the answered round for the delivered one, and showed no delay.

## Options

All figures are counts of `SpoolTest` in the simulator, for one of two nodes.

| Option | 32 streams, 64 MiB | 250 streams, 256 MiB |
|---|---|---|
| 0.8.0 | 1,090 reads of 15 KB | 9,776 reads of 12 KB |
| The streams with the most bytes first, one read for each one's part of a write, and the rule below. Chosen | 214 of 58 KB | 603 of 93 KB |

A read has at most twice the mean bytes that a stream holds in memory. Writes of an eighth of that memory instead of half, and open chunks
that shrink with the number of streams, bring it near that bound. The chunks of one stream share pages, which saves their padding.
With 1,000 paused streams on such a node the reads would still be about 12 KB (calculated).

**Who is spooled.** A stream that its gateway refuses is spooled above half of an equal share of the memory, and any other only with 128 KiB.
With gateways that stop for 1.5 s at a time and 32 readers that keep up, 0.8.0 made 390 reads of the spool, and now there is none. The cost is that the sweep waits
for such a path. The pacer sees that wait, which it could not see of the spool.

**Status.** A node reports the oldest round with late rows that no gateway has refused in the last 5 s. A paused client thus still shows no delay.
Admission does not use that round.

## What did not help

The guess was that a slow client causes a collapse in a large cluster: all nodes resume with 512 KiB, and its gateway discards most of it.
A variant resumed with 8 MiB divided by the number of nodes, and doubled that with each accepted delivery. These are the gateway's received MB, one run each:

| Nodes | Fast reader | Slow reader | The same with the variant |
|---|---|---|---|
| 64 | 82 | 116 | 122 |
| 250 | 92 | 116 | 112 |

The empty probes already admit few nodes at a time, so the variant was dropped. A refused delivery is still read from the spool again, which added 60 to 80% to the
bytes read for slow readers in the first table.

## Calls

In a flood, a node's memory for rows passes the mark at which it stops collecting them, so that mark decides the number of calls, not the collection time.
`simulate_scale` ran 250 nodes in groups of 25 with 250 gateways and the collection time of 1,000 nodes, at 24,000 operations/s each for 6 s. Each figure is one run.

| Mark | A relay collects for | Calls for results per node and second | Result delay p99, s |
|---|---|---|---|
| A quarter, as in 0.8.0 | 250 ms | 57 | 4.5 |
| A quarter | 500 ms | 52 to 54 | 4.6 to 5.3 |
| Half. Chosen | 250 ms | 42 | 5.2 |
| Half | 500 ms | 44 | 6.1 |

Calls for slices were about 100 per second. The higher mark leaves a third less memory for a stall of the path; on 1,000 real nodes, the mean sweep had waited for results under 1% of the time.
A relay's reply still waits for the slowest of its 10 gateways. Nodes that are [starved](slow-hosts.md) are no relays.
