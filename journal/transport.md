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

Tiny frames reached only 58,000 to 68,000 requests per second between two threads. Each frame took
two reads, and replies were seldom batched into one write. A read buffer has [doubled that](routed-cpu.md).

## Throughput before 0.1.0

Ranges of three runs of `build/release/transport_benchmark` on a shared 32-core virtual machine, between two threads over loopback:

| Payload | In flight | Throughput | Round trip of a small frame, p50 | p99 |
|---|---|---|---|---|
| none | 0 | | 0.09–0.12 ms | 0.4–2.1 ms |
| 100 B | 256 | 58,000–68,000 frames/s | 3.8–4.3 ms | 5.0–6.9 ms |
| 64 KiB | 64 | 1,740–2,430 MiB/s | 1.7–2.2 ms | 2.5–3.8 ms |
| 3 MiB | 8 | 1,360–1,710 MiB/s | 0.7–0.8 ms | 5.0–5.7 ms |
