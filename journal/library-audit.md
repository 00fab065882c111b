# What the code assumes of its libraries

The calls into etcd 3.4.16, gRPC, Arrow, OpenSSL, Asio and Linux were read for limits, error codes,
retries, partial transfers and durability. "Reading" below means that no source was opened beyond
the installed headers, so those rows are the weakest.

## Mismatches

| Assumed | Found | Source | Change |
|---|---|---|---|
| etcd syncs a write before it acknowledges it | Not with one voter | [etcd issue 14370](https://github.com/etcd-io/etcd/issues/14370), and the experiment below | A linearizable read follows each append |
| `RESOURCE_EXHAUSTED` means that the response was too large, and is final | A member also returns it while it lags 5,000 entries, and when its quota is full; in that case the write was applied | etcd's `v3_server.go` and `apply.go` | Only the client's own size error is final. Others go to the next member |
| Compaction keeps etcd small enough | At 2 GiB it raises an alarm that refuses writes until an operator clears it | [etcd's limits](https://etcd.io/docs/v3.4/dev-guide/limit/), `quota.go` | The bundled members have no quota |
| The memory limit is at the root of the cgroup mount | That holds in a container only. A systemd unit's limit was not seen | Reading | The process's cgroup and its ancestors are read |
| A synced file in a new directory is durable | The directory's own entry must be synced too. Exports and result directories did not | Reading | Every new directory is synced into its parent |
| `poll` returns only for an event or its timeout | A signal handler interrupts it, which ended the wait for a process early | Reading | It is repeated, as are `open`, `read` and `write` |
| A handler for `SIGHUP` is harmless | It replaced the `SIG_IGN` that `nohup` sets | Reading | An ignored signal stays ignored |
| A data directory belongs to the node | With a directory like `/tmp`, root removed everyone's access | Reading | Shared and foreign directories keep their mode |
| In Python, a refusal proves that a batch was not applied | Not if an earlier attempt had an unknown outcome | Reading | The outcome stays unknown |
| Arrow's stream reader consumes its whole input | It stops at the end marker. Of two concatenated streams, 1,000 of 2,000 rows were saved, with exit code 0 | Experiment | Further data is an error |
| The Parquet and IPC file readers reject two concatenated files | They apply the last footer to the first file. With equal layouts they return only its rows, and with an empty last file none | Experiment | The bytes that the footer does not reference locate the boundary. Two adjacent magic numbers there are an error |
| A row group's `total_byte_size` is its size in memory | It is the size after dictionary encoding. A file of 101 KB took 2.4 GB | `parquet/size_statistics.h`, experiment | Blocks are sized by the size statistics. `sort --memory 256MiB` takes 166 MiB for that file |

### One etcd voter

A single member ran under `strace -e inject=fdatasync:delay_enter=700000`. A put returned in 6 to
29 ms, and the linearizable read after it took 1.43 to 1.5 s. The read therefore waits for the sync
that the put did not. A power loss in between would have lost an acknowledged batch in a cluster
with one coordinator, or after `--etcd-sole-survivor`.

| Option | Outcome |
|---|---|
| A newer etcd, which has the fix | conda-forge has none |
| A second write after each append | It doubles the syncs and the log |
| A read after each append | Chosen, where one voter is possible. Three coordinators do not pay for it |

## No mismatch

| Subject | Checked | Source |
|---|---|---|
| etcd requests | An entry has at most 1 MiB and a checkpoint chunk 128 KiB, against 1.5 MiB. No transaction nears 128 operations | etcd's limits, `embed/config.go` |
| etcd responses | Reads are paged by key range, with a smaller page after an oversized response | Reading; tests against real members |
| etcd's write-ahead log | The frame's length and padding bits, and the limit of 10 MiB | `wal/decoder.go` |
| Compressed input | Two concatenated gzip, zstd, LZ4 or bzip2 members are read whole. A cut in the header, middle or tail is an error | Experiment |
| Arrow IPC streams | A cut inside a message is an error. The end marker is optional in the format, so a cut between messages cannot be seen | Experiment |
| OpenSSL | Buffered records after read-ahead, host names and addresses in certificates, errors left in the queue | Reading |
| Asio | Partial transfers, cancellation, the lifetime of handlers | Reading |
| Failed `fsync` | The process exits and never retries, because Linux may have dropped the pages | [PostgreSQL's notes](https://wiki.postgresql.org/wiki/Fsync_Errors) |
| Log and tree files | Short transfers, `EINTR`, `ENOSPC`, and directory syncs after creation and renaming | Reading; the simulator's disk faults |

## gRPC

The clients use gRPC 1.78.1 through Arrow Flight. The gateway implements the protocol on nghttp2, so
gRPC's server options, `ResourceQuota` among them, do not apply to it. `channel_arg_names.h` is the
installed header. The other sources are from the repositories of gRPC and Arrow, at other versions.

| Subject | Found | Source |
|---|---|---|
| Channel arguments | All names exist, and the units are milliseconds and bytes. `grpc.http2.ping_timeout_ms` is internal, but the installed library has it; check it after an upgrade | `channel_arg_names.h`, chttp2's `internal.h` |
| Client pings | `max_pings_without_data` of 0 removes the limit of 2. An idle connection is not pinged, so a failure is detected during the next call | `doc/keepalive.md`, `ping_rate_policy.cc` |
| Server pings | gRPC's server would close a connection that pings this often. The gateway has no such policy | `doc/keepalive.md` |
| Reconnection | `min_reconnect_backoff_ms` is the connect timeout. Flight sets the initial backoff to 100 ms, below both clients' maximum. No value is below gRPC's minimum of 100 ms | `doc/connection-backoff.md`, `subchannel.cc`, Flight's `grpc_client.cc` |
| Message sizes | Flight removes the client's receive limit. The gateway accepts 4 MiB + 128 KiB, and the C++ client sends at most 3 MiB | `grpc_client.cc` |
| Trailers | A message of 1,800 bytes takes at most 5,400 percent-encoded and 2,400 in base64, below the soft limit of 8 KiB. Padded base64 must be accepted | `channel_arg_names.h`, `doc/PROTOCOL-HTTP2.md` |
| Retries | gRPC also returns `UNAVAILABLE` after data was sent, and Flight may map `RESOURCE_EXHAUSTED` to `Invalid`. Both clients therefore classify by the gateway's message prefix, and any other error is an unknown outcome | `doc/statuscodes.md`, Flight's `util_internal.cc` |
| Cancellation | A reset closes the call. Early trailers are followed by `RST_STREAM` with `NO_ERROR`, as specified | `doc/PROTOCOL-HTTP2.md` |

The audit found deviations from `doc/PROTOCOL-HTTP2.md` and `doc/statuscodes.md`. [They are fixed](grpc-conformance.md),
except that another content type is not answered with HTTP status 415.

The etcd client set `keepalive_timeout_ms` but not `ping_timeout_ms`. Other projects report that recent
gRPC then waits 60 s for a ping's acknowledgement. That was not measured here; the client now sets both.

## Left as it is

- `EIO` from a tree block counts as damage and is repaired. From a log segment it does not: the other
  holder serves the segment, and no new copy is made. Treating it as damage would delete both copies
  after a transient error on both holders. `EIO` during log recovery stops the node.
- OpenSSL does not renew TLS 1.3 keys by itself. [The servers now do](bugs/tls-key-record-limit.md).
