# Serving gRPC clients other than our own

The gateway has its own HTTP/2 server ([gateways.md](gateways.md)). It was tested only with Arrow's C++ client, which
removes the message size limit, and with our two clients, which retry by themselves. So none of these showed.

| Fault | Cause | Change |
|---|---|---|
| Messages above 4 MiB, the default limit of most gRPC libraries | They were cut by packed bytes. An empty string is 1 byte there and 4 in Arrow, and a result row adds 24 | Results and exports are cut by an upper bound on their Arrow size. An export's ticket then resumes inside a chunk |
| `wait_for_available()` raised | pyarrow calls `ListFlights` and expects `NotImplementedError`. The `x-arrow-status` trailer said `IOError` | The trailer has the right code |
| `retryPolicy` never applied | Response headers were sent when the stream opened, which commits the call | Headers wait for the first message, and an earlier error has only trailers |
| `grpc-timeout` was ignored | A paused client never resets its stream | The gateway resets it |
| No `GOAWAY` | | Sent at shutdown, so the client knows which calls never started |
| IPC metadata version 4 was refused | It declares compression in custom metadata, which the header check does not read | That key is refused instead |

- **`DoPut` keeps its early headers.** A broken connection is `UNAVAILABLE`, as a refusal is. A policy that repeats
  refusals would repeat a batch whose acknowledgement was lost, and without a session that applies it twice.
- **One sweep finds expired calls,** every 250 ms. The runtime's timers cannot be cancelled, so one per call would keep
  an entry for each of the Python client's actions for 60 s, and for years if a client asked for that.
- **No draining at shutdown.** Letting open calls finish needs the gateway's event loop, on which the shutdown runs.
  Clients already repeat those calls in their session.
- **A wrong guess.** The first test used null decimals to inflate a message, and passed on the old code: a null has
  its full width in a packed record too. Null strings reproduce the fault.

The test of the limit on unread frames used calls of an unknown method, whose status waited behind a window of 0.
Trailers alone are not subject to flow control, so it now calls `ListActions`, whose reply is.
