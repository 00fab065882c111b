# TLS, host certificates and tokens

## Who proves what

| Question | Chosen | Rejected |
|---|---|---|
| Clients | Bearer tokens, and no certificate | Client certificates. etcd 3.4 accepts any certificate of its authority on its client port, so they would need a second authority |
| Tokens | Random, listed by hash in a file that gateways reload | Signed tokens: adding one needs no copying, but revoking one still needs a list. Tokens in the control log: a format change, and no way in while the cluster has no quorum |
| Processes | One certificate per machine | One per process: processes of one user can read each other's keys anyway |

A read-only token must be able to submit queries, so it needs sessions, `confirm` and `end_export`.
The first version simply allowed them. That let it close a writer's session, after which a retry
applies twice, or confirm results that a writer had not read. Its session names are now hashed with
its token name, and batches and exports record an owner.

## Turning TLS on in an existing cluster

etcd stores each member's peer URL, with its scheme, in the Raft log, so a restart with `https` flags
cannot form a quorum. `--force-new-cluster` would drop acknowledged writes (see [etcd](etcd.md)).
Instead a marker file records the scheme with which a member joined. Members start with that one, and
then change their URLs and restart one at a time. The price is a plaintext peer port for those
seconds, on a cluster that had nothing else before.

## Asio's stream, or OpenSSL directly

`asio::ssl::stream` came first (commit 438e0d5). It moves each 16 KiB record through a BIO pair and
its own buffers, with one system call per record, and every connection keeps four 17 KiB buffers. The
replacement lets OpenSSL read the socket 64 KiB at a time, collects 128 KiB of records for one write,
and frees both buffers when idle.

`transport_benchmark` with 3 MiB frames, three alternating runs at a load average of 60 on 32 cores:

| | MiB/s | CPU seconds per GiB, both ends |
|---|---|---|
| Plaintext | 1,264, 1,253, 987 | 0.79, 0.78, 1.05 |
| Asio's stream | 534, 588, 495 | 2.28, 2.65, 2.30 |
| Direct | 647, 748, 691 | 1.80, 1.46, 1.48 |

With 100-byte frames the direct stream is slower: 44,000 to 51,000 per second against 51,000 to
56,000, and 62,000 in plaintext. It waits for readiness before it reads, where Asio tries first.

Floods run one after another varied by more than the effect: 3.95 to 4.98 µs per operation in
plaintext alone. So five floods ran side by side, under the same load of 160 to 180, with three seeds:
`bench flood --nodes 4 --profile none --records-per-node 500000 --rate 200000 --seconds 30
--warmup-seconds 5 --result-delay-bound 10s`. CPU microseconds of all servers per operation:

| Build | Plaintext | `--secure` | Cost |
|---|---|---|---|
| Before TLS (f072901) | 4.49, 4.30, 3.82 | | |
| The same with Asio's stream | 4.34, 4.18, 3.77 | 5.49, 5.10, 4.63 | 26%, 22%, 23% |
| Direct, with other changes (about 0c8143c) | 4.25, 3.93, 3.76 | 5.00, 4.76, 4.28 | 18%, 21%, 14% |

The virtual call in front of the plaintext socket costs nothing measurable.

The guess was 7%, from the bytes per operation and the speed of AES-GCM. In a profile of the whole
flood, AES-GCM is indeed 2%, but OpenSSL as a whole is 6%, most of it work per record. Kernel TLS is
untried.

## The rate

Side by side with `--profile hdd --nodes 4 --records-per-node 1000000 --search-seconds 25
--result-delay-bound 15s`, at load averages of 120 to 300, the search chose 280,000, 216,000, 217,000
and 295,000 operations per second in plaintext, and 127,000, 140,000, 120,000 and 212,000 with TLS.
That is not the limit of either: offered 450,000, both acknowledged about 440,000, and both loaded at
357,000 records per second.

To find out why, the search's signals were logged each second, in six more pairs at `5b5a1a4` with
`--search-seconds 18`. Rates are in thousands of operations per second:

| Load average at the end | 49 | 79 | 80 | 89 | 111 | 113 |
|---|---|---|---|---|---|---|
| Plaintext | 832 | 776 | 720 | 855 | 600 | 350 |
| TLS | 832 | 878 | 460 | 799 | 380 | 430 |
| Offered at the first overload, plaintext | 2,307 | 2,307 | 2,307 | 2,307 | 1,538 | 683 |
| The same, TLS | 2,307 | 2,307 | 1,025 | 2,307 | 1,025 | 1,025 |

A seventh pair, with 25 s and no log, gave 447 and 314.

In all twelve, the first overload was an acknowledgement above 0.8 s, while the backlog was at most
15% of its limit and the merge debt at most 1%. That ends the exponential growth, and afterwards the
rate rises by under 4% per second. So a short search mostly reports when the first slow
acknowledgement came. Whichever side met it earlier ended lower, once the plaintext one; where both met
it at the same rate, TLS was at 0.93 to 1.13 times plaintext. More CPU time per operation makes TLS the
likelier one on a machine that is short of cores.

A profile of the servers at that commit showed no defect: libcrypto and libssl took 6.0% of the
samples, of which AES-GCM 2.4%.

## Surprises

- Commands sometimes [crashed at exit](exit-crash.md).
- The Python client's `drop_table` ignores an invalid reply to a retry, so it would have reported a
  denied drop as a success.
- The direct stream first hung on a frame with an empty body, by waiting for bytes to read none.

## CPU time at `5b5a1a4`

At commit `5b5a1a4`, which precedes 0.2.0, TLS took 15% to 24% more server CPU time per operation. TLS adds no disk traffic, so it lowers the
rate only of a cluster that is short of cores.

A plaintext and a `--secure` flood ran side by side on one
overloaded machine (32 AMD EPYC cores, load average 100 to 160), for three seeds:

```sh
buftree bench flood --nodes 4 --profile hdd --records-per-node 1000000 --rate 300000 \
    --seconds 25 --warmup-seconds 5 --result-delay-bound 15s [--secure]
```

| | Plaintext | TLS |
|---|---|---|
| Server CPU per operation, µs | 4.23, 4.36, 4.28 | 5.25, 5.13, 4.92 |
| Acknowledged operations per second | 296,000, 300,000, 288,000 | 300,000, 296,000, 288,000 |
| Acknowledgement p50, s | 0.18, 0.23, 1.20 | 0.20, 0.31, 1.20 |
| Peak memory of a process, MiB | 158, 158, 165 | 165, 166, 185 |

Where processes wait for cores, the extra CPU time delays acknowledgements, and the flood's rate search
backs off when one takes 0.8 s. On that machine, seven short searches with TLS settled at 0.63 to 1.23
times their plaintext rate. The highest sustainable rate with TLS has not been measured on an idle
machine.
