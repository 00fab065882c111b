# Transport: small frames beside bulk data

## Problem

A standby coordinator takes over after about 300 ms of silence, and a peer may have tens of MiB of
segments queued. At 1 Gbit/s, 48 MiB ahead of a heartbeat would delay it by 400 ms.

## Options

- One connection with interleaved chunks. Not built: when receive memory runs out, the receiver has
  to stop reading, which also stops the heartbeats. Avoiding that needs a credit protocol.
- Two connections per peer, for small and for bulk frames, each with its own memory limits. Chosen.
  It doubles the sockets, so the transport raises the open file limit.

With 24 MiB in flight over loopback at 1,360 to 1,710 MiB/s, a small frame's round trip is 0.7 to
0.8 ms at p50 and under 6 ms at p99. Draining that queue would take 14 to 18 ms.

## Silent partitions

Two network namespaces were joined by a veth pair, and wrong link addresses dropped the packets in
both directions. The client sent a frame every 100 ms. One run each:

| Partition | Disconnect hint after | First reply after healing |
|---|---|---|
| 2 s | none | 1.2 s |
| 4 s | 3.5 s | 0.6 s |
| 12 s | 3.5 s | 0.6 s |
| 30 s | 3.6 s | 0.7 s |

The test suite does not repeat this, because it needs root.

## Remaining gap

Tiny frames reach only 58,000 to 68,000 requests per second between two threads. Each frame takes
two reads, and replies are seldom batched into one write. A read buffer on the small channel is
untried, and is the first thing to try if a coordinator becomes CPU-bound.
