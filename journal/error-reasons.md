# Reason codes of errors

The five error classes were too coarse for some callers, which matched words of the message instead: the exporter, the
range reader, the segment writer and both clients. Rewording a message would have changed failover or a timeout
without a compiler error. `ErrorReason` is now a detail of the `Status`, and RPC responses, control outcomes and
Flight errors carry it.

## How a Flight client gets it

The plan was `extra_info` alone. Observed with pyarrow 23.0.1 against a mock server:

| Trailer | `INVALID_ARGUMENT` | `UNKNOWN`, `UNAVAILABLE`, `PERMISSION_DENIED` |
|---|---|---|
| None | `ArrowInvalid`, which has no `extra_info` | Their `FlightError`, with an empty `extra_info` |
| `grpc-status-details-bin` | **`FlightInternalError`**, with `extra_info` | The same class, with `extra_info` |
| `x-arrow-status-detail-bin` | `ArrowInvalid`; the message ends with `. Detail: CODE` | The same class, with that suffix |

So binary details would break a program that catches `ArrowInvalid`. The gateway sends Arrow's trailer with every
reason, and the binary details only where they keep the exception class. The bundled clients read the suffix, since it
exists for every class.

## What still reads a message

Messages of other software have no code: etcd's `etcdserver:` prefix, Arrow's JSON parser, and gRPC's `Connection
refused`. `AddFileName` adds a hint to messages that start with `row `.
