# CPU time and packets of a routed cluster

## Problem

On 1,000 nodes (250 machines of 2 cores) at 12,000 operations/s per node, the median machine used 0.77 cores: 0.34 in
nodes, 0.07 in the gateway, 0.05 in the client and 0.31 for the virtual network. That is 117,000 operations per server
CPU-second, against 280,000 on 8 nodes. Of 2,500 packets per second, 1,130 were bare TCP acknowledgements. The nodes'
profile was flat: the kernel 30%, tcmalloc 9%, cutting slices up to 9%, and periodic scans of streams about 5%.

## Method

The machine for all figures below had a load average of 50 to 160 on 32 cores, from compilers and other clusters.
`benchmarks.routed_cpu` therefore runs several builds in one cluster at the same time, and rotates them over the nodes.
Builds that should not differ came out up to 2% apart, so it cannot show a smaller gain.

```sh
# A: 17 µs of node CPU time per operation
python -m benchmarks.routed_cpu --dir DIRECTORY --clients 100 BINARY...
# B: 8 µs, as on the 1,000 nodes
python -m benchmarks.routed_cpu --dir DIRECTORY --nodes 50 --clients 100 --memory 128MiB \
    --rate-per-node 10000 --records-per-node 600000 BINARY...
```

Both have groups of 25, but a tenth of the shards or fewer, and several times the rounds and control entries.
`slice_benchmark` has the shards and slices of 1,000 nodes. None of the changes was measured by itself on many machines.

## Changes

The last column is from six runs of A, in which each build also has the rows above it.

| Change | Its own measurement | Node CPU time per operation |
|---|---|---|
| None | | 17.23 µs |
| A slice's bounds are searched in an array of 12-byte key prefixes | `slice_benchmark`, indexing and both cuts: 220, 228, 226 ns per entry before and 136, 136, 132 after | 17.33 |
| Allocations are counted without tcmalloc's hook | The allocator's share of the samples in B: 9.7 and 9.8% before, 8.9 and 9.7% after | 17.16 |
| The throttle visits only throttled streams, and searches for fenced ones every 8 ms per stream | Its share with map iteration and `FindGateway`, with 250 clients: 2.0 and 1.8% before, 1.2 and 1.0% after | 17.08 |
| One read takes a frame's prefix and up to 232 more bytes | `transport_benchmark`, frames of 100 bytes per CPU-second: 63,000, 60,000, 58,000 before and 122,000, 114,000, 117,000 after | 16.94 |
| `TCP_QUICKACK` is turned off after each write | Bare acknowledgements in B: 12% fewer, which is 4% of all packets. On both channels, 14 to 17% fewer | 16.97 |

**The total is within the noise.** Two runs of B with 250 clients gave 7.56 µs before and 7.65 after. The local clusters
spend their time on cache and TLB misses after each of 250 to 350 wake-ups per second, and little on the work that these
changes remove. `slice_benchmark`'s gain alone is 1% of a node's 8.5 µs, and more if the entries are not in the caches.

Those runs and the next ones delayed acknowledgements on both channels. Costs: the prefixes take 12 more bytes per entry in the pools of holders and relays. With 250 streams, the tree may answer a
fenced stream's queries for 2 s instead of 0.1 s. Eight nodes at 50,000 operations/s each were unchanged in three simultaneous pairs:

| | Before | After |
|---|---|---|
| Operations per server CPU-second | 195,000, 212,000, 201,000 | 197,000, 210,000, 201,000 |
| Result delay of a small batch, p50 | 64, 62, 74 ms | 60, 54, 77 ms |
| Peak memory | 147, 147, 146 MiB | 143, 144, 146 MiB |

## Gateways probed every node that had stalled

The counters of the 1,000 nodes showed a gateway's connections growing from 210 to 2,060, and those of a quarter of the nodes to over 1,300.
One failed probe has the coordinator name the node to all gateways for 2 s, and each then probed it. The probe and its
call back open four connections, so by the code a node that had stalled for a second got 1,000 new connections, and again
after each further stall. A suspicion must now last one more report per 50 gateways, up to six. In `NodeProberTest`, ten
short stalls cause no probe instead of ten. The cost: if no gateway of 250 reaches some nodes, the second one that a client
tries refuses it up to 5 s later.

## What failed

| Attempt | Result |
|---|---|
| Key prefixes of only every 8th, 4th or 2nd entry | Up to 42% less time for the cuts. The last steps still read entries |
| 32 searches in lockstep, without branches and without an index | 10 and 17% less in two runs, and 25% more in a third. 63% of its samples waited for an entry's header |
| Prefetching the next object of tcmalloc's free list | 8.29 against 8.13 µs in B |
| Thread caches four times as large | 8.13 against 7.84 µs in two runs of B with 256 MiB and 8,000 operations/s. The first missed its result delay bound |
| Inlined hashes and one append for a stored key | 8 ns per entry, 0.1%. Not kept |
| The guess that the hook caused the allocator's 4 to 6% | Without it, `operator new` itself has 5%: it is the first access to a cold object |

## What remains

- **A node at its heap target loses its huge pages.** The first release turns them off, and each one splits a page; see
  [the allocator](allocator.md). The 1,000 nodes stayed at 222 of 224 MiB from their first overload on. In five runs of B, a build without
  huge pages took 9.12 µs against 8.13, and one whose target was below its heap took 8.49 within its first minute. Keeping them needs
  releases in whole huge pages, which gperftools does not offer.
- **Most acknowledgements cannot be saved.** Linux holds one for 40 ms, and on the 1,000 nodes a node's fetches took 150 to 290 ms on average.
  A response's acknowledgement has no later frame to carry it. Sending requests on the bulk channel would change neither, so it was not built.
- **Calls.** A node calls each of 24 relays once per round, and about once per second with results. The pools of 256 MiB limit how much
  longer either can wait.
- **Range sets are built again** for a round whose directory version has left the cache of 8, as on a node that lags while shards move. That was
  5% of 900 samples in `simulate_scale` on 400 nodes, which may have been first builds. Versions that no round uses should leave the cache first.
