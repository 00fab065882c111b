# A burst of 50 million inserts

[The manual](../docs/internals/stalls-and-bursts.md) has the commands. Each run was made once.

## The defences off

Two temporary patches, with each process in a cgroup of 256 MiB:

| Patch | Burst | Outcome |
|---|---|---|
| `BufferTree::CanAddUpdates` returns true | `range` | Both replicas of the range were killed by the kernel after 0.4 GB of 6.7 GB was applied. Seven shards became unreachable, and all commits stopped |
| `Admission::AdmitBatch` adds no allowance | `spread` | Memory held, but the other clients waited for the whole burst: acknowledgement p99 of 75 s, against 0.54 s |

The expected failure was a cascade of leaf splits. This tree cannot have one, since a merge streams
into as many leaves as it needs. What exhausts memory is input that arrives faster than flushes.

With the defences on, no burst needed a change to stay within memory. Other clients' acknowledgement
p99 was 0.54 s in `spread` and 0.68 s in `range`. In `empty` it was 2.03 s, a miss, at a load average
of 200 to 270, and 1.43 s in a second run at about 130. The `range` burst ended
spread over all nodes, the fullest at 1.1 times the mean.

## Measuring

- This kernel refuses to move a process's existing pages into a cgroup. The script subtracts the
  resident size from the limit instead, which counts shared code against every process.
- The first criterion for returned space, 90% of the growth, was never met: the flood's own buffers
  add 15% of it to a freshly loaded table. The benchmark now waits for 75%, then for the minimum.
- The trees grew from 2 levels to 3 and stayed there. Their remaining 210 MB of leaves are more than
  one leaf-parent holds; the first height was that of a table that still lay in buffers.

## Bounding the control state

Every process holds every batch that is not durable or not confirmed, and every retained round. With
one of three 64 MiB nodes down and 400 small batches per second:

| | Batches | Node's resident memory |
|---|---|---|
| No limit, after 94 s | 26,353 and rising | 73 MiB and rising |
| Limit of a fifth of the memory | 10,867, then commits wait | 53 MiB |

| Option | Verdict |
|---|---|
| Refuse batches | A refusal must be a log entry that every process derives, so the estimate would become part of the format |
| Wait while a process's resident memory is high | The tree's share fills later, so the signal comes too late |
| Wait while an estimate from record counts is high | Chosen. It is the coordinator's decision alone |

The first estimate, from the sizes of the records, grew by 11.9 MiB while resident memory grew by 17.
The constants for subscriptions and rounds were raised to cover that.

Between two estimates an admitted batch first counted only as itself. With one round per batch that
overshot a small limit twofold, so it now also counts a round and a subscription.

Batches with queries wait first, so that a client that never confirms cannot stop updates. Sessions
are not counted, because waiting does not release them.

Commits also slowed from 390 to 190 per second as the state grew, since some transitions visit every
open batch. The limit bounds that cost, and does not remove it.

## Other clients during a long burst

On 64 real nodes, other clients began to wait a minute after a burst's commit, for up to 30 s. The burst's allowance let them
commit at half the rate at which rounds were applied, and their flood needed more than that.
`simulate_scale --nodes 16 --group-size 0 --phases flood,burst --rate 65000 --burst-records-per-node 2400000 --burst-timeout-seconds 250`
has a flood at three quarters of that rate:

| Others may commit | Their acknowledgement p99 and maximum | The burst is applied in |
|---|---|---|
| Half | 31.7 s, 36.9 s | 61 s |
| Seven eighths | 1.54 s, 2.09 s | 64 s |

The second run also has larger results. A burst of a third of that size stayed within the normal backlog, which is why no test
had shown it. The cost: under an overload, the backlog of a burst now takes four times as long to drain. Applying the slower
decay to every allowance failed `admission_test.cc`, because it also delayed the halving of the backlog under overload.

## The upload through one gateway

Not solved. 50 million inserts took 3 minutes, with the client and the gateway on two cores that also ran four nodes and a flood.
One client process generates and sends those rows, so more gateways help only together with more producers.

| Option | What it needs |
|---|---|
| Parts: several uploads, each with its own segments, and one commit | A segment's id and first stamp come from its batch's record, so each segment would carry its own. The session's digest and the holders' fences would span gateways |
| Consecutive batches that commit in one command | Sequence numbers between the parts, which an export must not pin |
| Building one upload's segments on several cores | Only the gateway changes, and it gains nothing on two busy cores |

None was built.

## Three bursts before 0.2.0

One run each, on a busy machine with 32 cores.

```sh
buftree cluster start --dir DIR --nodes 8 --disk-bandwidth 64MiB --disk-iops 4000
scripts/cap-cluster-memory DIR 256 buftree bench flood --cluster DIR --profile ssd \
    --records-per-node 2000000 --rate 200000 --warmup-seconds 10 --seconds 30 --burst range --json
```

| | `empty`: a new table | `range`: one merchant | `spread`: all keys |
|---|---|---|---|
| Other clients' acknowledgement p99; target 2 s | 1.43 s | 0.68 s | 0.54 s |
| Their result delay p99 | 127 s | 132 s | 83 s |
| Highest peak of a cgroup; no OOM kill | 188 MiB | 197 MiB | 194 MiB |
| Inserts acknowledged, and queried | 82 s, 212 s | 70 s, 205 s | 42 s, 130 s |
| Fullest node over the mean | 1.04 | 1.10 | 1.07 |
| Deletes acknowledged, and queried | 33 s, 92 s | 16 s, 78 s | 33 s, 96 s |
| Trees before, with the burst, and after, GB | 2.0, 8.7, 2.7 | 1.9, 8.3, 2.7 | 2.0, 7.9, 2.7 |

An earlier run of `empty`, at a load average above 200, missed the target with 2.03 s.

The trees end above their first size, which is that of a fresh load, because the flood has filled
their buffers. With the trees' backpressure removed, the `range` burst had both replicas of the range
killed at 256 MiB within 20 s of its commit. Without the raised backlog limit, the
other clients' acknowledgement p99 in `spread` was 75 s.
