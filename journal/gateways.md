# Gateways

## Why they are separate processes

A node's speed depends on spending its 256 MiB on buffers. In the design study one client pushed a
default Arrow Flight server to 419 MiB. Client traffic is the one input that the cluster does not
schedule, so it ends in a process whose loss costs only a retry. Gateways also keep schemas, Arrow
and sorting out of the nodes, and their number can follow the number of clients.

## Why the server is not Arrow's `FlightServerBase`

The plan was Arrow's server with a message size limit and a gRPC `ResourceQuota`. The most natural
thing a pyarrow user does, `writer.write_table(table)`, sends a table as one message. With a 374 MiB
table (Arrow 23.0.1, gRPC 1.78):

| Server | Resident MiB, before and peak | The client sees |
|---|---|---|
| `FlightServerBase`, 4 MiB limit | 40, 417 | `Received message larger than max` |
| The same with a 64 MiB quota | 40, 106 | `Received RST_STREAM with error code 11` |
| gRPC framing on nghttp2 | 42, 43 | `invalid:`, the size, the limit, and `max_chunksize` |

gRPC buffers a message before it checks the size, and the application never sees the length prefix.
`FlightServerBase` also offers no timeout on a read or write, no way to refuse IPC compression
before decompressing, and needs a thread for every pipelined batch.

So nghttp2 does HTTP/2, Arrow does IPC and the Flight message types, and `grpc_call` and
`grpc_connection` add gRPC's 5-byte prefix and trailers. A stream's window is 16 KiB, and is opened
for a message only after its size has been checked and reserved. The price is about 500 lines, one
round trip per uploaded message, and that TLS has to be added through Asio instead of a gRPC option.
Only Arrow's C++ and Python clients have been tested against it.

A wrong guess: that `grpc-message` would reach clients unchanged. Arrow's client puts its own text
before it unless the `x-arrow-status` trailers are present too.

## Memory

| Budget, of 256 MiB | Size | If a client stalls |
|---|---|---|
| Incoming messages | 16 + 8 MiB | refused after 2 s, if others wait |
| Encoders, with up to 10 MiB of unfinished segments | 4 | the segments are stored early after 20 ms, if others wait |
| Dictionaries | 8 MiB | kept; other uploads with large dictionaries are refused |
| Segments being stored | 16 MiB | not affected |
| Outgoing messages | 32 MiB | reset after 2 s, if others wait |

Messages wait for encoders, so an upload never waits for message memory while it holds an encoder.
A batch that waits for its predecessor holds none of these.

Measured with pyarrow clients against the Flight server on the tests' fake gateway, with one malloc
arena and without heap trimming. The process has 42 MiB when idle. One run each, with no errors:

| Load | Peak resident MiB |
|---|---|
| 100 concurrent uploads of 3.5 MiB messages | 171 |
| 50 result streams, and 50 more that are never read | 88 |

Earlier runs also held about 45 MiB of the test program's own data, and started at 88 MiB:

| Load | Peak resident MiB |
|---|---|
| One batch of 20 million operations | 94 |
| 100 uploads of 1 MiB messages, and 100 result streams | 215 |
| 100 uploads of 3.5 MiB messages, 50 result streams and 50 unread ones | 267 |
| 50 uploads whose process is stopped with SIGSTOP; 2 others went on without errors | 186 |

In the 171 MiB run, sampled live allocations stayed below 70 MiB, so most of the rest is free heap.
The gateway process trims its heap above three quarters of its budget. The fake gateway shares one
buffer among all result streams, so a real one adds the rows that streams have taken from it.

## CPU

All threads and the kernel together, on a VM whose load average was above its core count: 440 to
620 ns per uploaded row, and 270 to 500 ns per result row, half of the latter in the kernel.

Socket writes of 256 KiB instead of 64 KiB gave 226, 281 and 275 ns per result row against 322, 364
and 266. They stay at 64 KiB, because each stalled connection keeps one write outside the budgets.

## Known weakness

Arrow builds a schema before its size can be checked. A crafted header of 512 KiB whose fields share
one long name could expand to far more memory than that.
