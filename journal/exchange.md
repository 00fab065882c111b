# An exchange that overload cannot amplify

## Problem

With too little CPU time, a burst on 1,000 simulated nodes had relays load 54 times the bytes that were
applied, and no round closed. Three things fed each other:

- A fetch that was slow for 500 ms was repeated at the next relay, and then at the node itself. "Still
  loading" and "round not here yet" were errors, which repeated it at once. Nothing was cancelled.
- Each substitute loaded the whole group's slice for one member.
- Both pools evicted their least recently used item, so the extra loads displaced what others were about
  to ask for. At 64 MiB a relay's pool was smaller than one round.

The tests missed it because simulated processes took no CPU time. Stretching the timeouts with the mean
latency ([scale.md](scale.md)) had not helped: most calls are cache hits, which kept the mean low.

## Telling slow from silent

| Option | Finding |
|---|---|
| Longer timeouts | They no longer hide a 2 s pause |
| The server sends "pending" to its waiting callers | Half the frames of a probe. But it says nothing while a large request or response is in transit, which is when a saturated network needs it. Not built |
| **The caller probes, once per peer** | Also finds lost frames: the reply names the small requests that the server does not hold |
| A budget by call | One paused holder with many segments would use it up. Not built |
| **A budget by peer**: a quarter of a method's peers, at least 2 | A tenth would not cover a paused machine with 4 of 16 nodes |

*Wrong guess: probes are too small to matter.* They went out every half hedge timeout, also while one was
unanswered. On a node with a hundredth of a core, 14 callers' probes take about half of its time
(calculated), so it answered late and was substituted. Now the interval grows with the call's age, an
unanswered probe is rarely repeated, and a peer whose last two replies were late gets four times that
lag. One late reply does not count, so a pause does not weaken the detection of the next.

That change made the event loop spin for the one caller with a hedge timeout of zero, a standby that asks
both coordinators at once. A test with a 30 ms network hung. The probe delay now has a minimum.

## What a source keeps

| Option | Finding |
|---|---|
| Cut each item for all destinations when it arrives | 200,000 whole-table range queries would be copied for each of 64 nodes, and replicas double the rest. Not built |
| Evict the least recently used item | The former design; see the table below |
| **Keep an item until its readers have it; when full, cut it down to those that lag, then make loads wait** | One copy per part, straight into the response |
| A relay passes a lagging member's request through to the holder | No state, but one segment at a time, and each costs a read and a decode. Not built |

Responses take the items that are ready in any order. In request order, later items could fill the
memory while an earlier one, larger than its estimate, waited for memory to continue.

A reader that never returns must not block loads for ever. Fixed limits of 0.4 s for closed rounds and
2 s for open ones were shorter than a starved cluster's rounds, so the limit now follows the reader's own
round time. A holder decides by itself that its disk is stalled, because only it can tell that from a queue.

## Measurements

`simulate_scale` ([scale-model.md](scale-model.md)), one deterministic run each. Ratios are to the
applied bytes, counting one replica, so 1.0 is ideal.

- *Starved*: `--nodes 100 --memory 64MiB --nodes-per-gateway 20 --nodes-per-client 5 --rate 100 --batch-size 5000
  --shared-cores 1 --isolate-coordinators --phases burst`, limited to 40 s.
- *Unequal*: the same with `--nodes 64 --speed 0.1 --speed-spread 4` instead of shared cores.

| Step | Starved: inserts/s per node | relayed | decoded | Unequal: inserts/s per node | relayed | decoded |
|---|---|---|---|---|---|---|
| Before | timed out | 3.41 | | | 2.07 | |
| Hedging on silence, and the new loads | 744 | 1.35 | 3.32 | 662 | 1.41 | 3.59 |
| and rounds sized from memory, and reader timeouts from round times | 801 | 1.19 | 1.76 | 470 | 1.29 | 1.41 |
| and fewer probes to lagging peers | 1,356 | 1.03 | 1.31 | 1,028 | 1.09 | 1.41 |

Other work landed between these rows, on placement and on the directory, so they overstate each step. The
next table compares two builds that both have that work and hedge on silence. They also differ in the merge
scheduler and the block sizes.

| Run | Former loads and probes | Present |
|---|---|---|
| Starved: inserts/s per node; relayed; decoded | 1,011, timed out; 1.16; 1.32 | 1,397, done in 36 s; 1.02; 1.27 |
| Starved: longest time without a closed round | 16.9 s | 4.9 s |
| Unequal: inserts/s per node; relayed; decoded | 980; 1.49; 1.97 | 995; 1.10; 1.37 |
| Unequal: longest time without a closed round | 18.8 s | 4.5 s |
| `--nodes 16 --group-size 0 --speed-spread 2 --seconds 4`, load: records/s per node; decoded | 32,452; 1.48 | 31,316; 1.20 |
| Its drain: duration; decoded | 9.1 s; 2.79 | 7.3 s; 1.04 |
| `--nodes 64 --speed-spread 2 --seconds 4`, load: records/s per node; fetches per node and round | 29,108; 20.2 | 29,461; 19.6 |

The gain is in overload and for lagging nodes. A routed load that was not amplified gains nothing, and
the unequal burst is limited by its slowest machines either way. A 2 s pause of a node or an aggregator
among 64 kept rounds apart by at most 0.43 s.

**Real processes**, one run on a loaded machine: 100 nodes of 64 MiB on 3 cores, with `bench flood
--records-per-node 5000 --clients 20 --batch-size 5000 --rate 1000 --burst empty --burst-records 5000000`.
Before, rounds stalled and over 90 nodes were declared down. Now the backlog was gone within a minute, with no
takeover, no node down, no mismatch and a peak of 49 MiB. Relays loaded 1,095 MB, and two replicas applied
2,155 MB. This includes the changes to failure detection. The run was stopped after 200 s, idle and
before its report.

## Results

A stream's small chunks are now joined before they are compressed, and rows wait up to 15 ms for others
without the routing level too: a profile of two nodes had shown 640 calls per second of 65 KB each. Neither
change was measured by itself.

## What grows with the cluster

`perf` of `simulate_scale --nodes 1000 --rate 20000` shows the code that runs per item and per call, since its data is
32 times smaller. It took about 3 µs per operation with cold caches, and no function had over 4.2%: control entries about a fifth,
slices a sixth, and the rest calls, coroutines and the allocator. Frames stop growing with the routing level: a node sent 242 per second
on 1,000 nodes, 302 on 256 and 326 on 128. A rewrite of the relay that appends to one buffer per member could
save a tenth of that time at most, and was not built.

The simulator hides the largest item. By calculation a node at 20,000 operations/s compresses 9.5 MB/s and decompresses 5.5, which
is 14 ms/s with LZ4, beside 76 ms/s for all its work in a cluster of 16. `transfer_benchmark`, on the flood's entries:

| Entries, payload size | LZ4: size; encode, decode in ns/B | Differences from the last entry of the same size |
|---|---|---|
| Updates, 128 KiB | 0.637; 1.63, 0.29 | 0.599; 0.16, 0.21 |
| Lookups, 32 KiB | 0.558; 1.34, 0.34 | 0.556; 0.20, 0.24 |
| Records, 4 KiB | 0.541; 1.06, 0.25 | 0.512; 0.23, 0.23 |

Payloads whose sizes vary, such as those of text, keep LZ4. A mask costs an eighth of the size, so constant padding compresses
less than it did.

| Change | By itself |
|---|---|
| While results take long, a round that is not half full waits up to 2 ms per node, and 750 ms | `--nodes 256 --rate 22000 --cores-per-host 2`, with the result delay set to 80 s: 80 to 44 fetches per node and second, and 302 to 268 frames |
| A flush leaves its calls open until the callback ends. Each stream's rows had closed them, once the outbox was a quarter full | 10 calls to 1 in `result_transfer_test.cc`. No change in that simulated run, whose outboxes never fill |
| A relay holds rows for 250 ms instead of 500 on 1,000 nodes | Calculated: an outbox of 6.6 MB passes about 9 MB/s instead of 6, where the flood's mean is 4 |
| A stream is slow if it delivers less than its *share* of a quarter of the outbox per second | By reading: with hundreds of streams each counted as slow, so a full outbox spooled small chunks |

The target of 1.3 times the CPU time per operation of 16 nodes is not met in the model. At `c85f683`, with `--phases flood --rate 18000
--load-batch-size 50000 --cores-per-host 2 --warmup-seconds 2 --seconds 2`, whose results come at once and so leave rounds at their shortest interval:

| Nodes, group size | Modelled cores per node | Frames per node and second |
|---|---|---|
| 16, 0 | 0.046 | 105 |
| 64, 0 | 0.060 | 256 |
| 1,000, 25 | 0.100 | 331 |

The last row relayed 1.26 times what it applied, probably because its 2 s cut through a fifth round, which would overstate it.

## Left

- A starved burst still decodes 1.3 times its bytes. The cause was not traced.
- A node still looks up each item of a round once, to find its holder, and adds each part to its tree separately.
- Rounds are not made smaller while they are slow, and a node does not fetch the next round early.
