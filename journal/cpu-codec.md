# CPU time: the event loop, the codec and the merge loops

## Problem

The target is 2,000 ns of server CPU time per operation. Version 0.5.0 took 3,500 in this flood, on 4 cores of a
machine with a load average of 60 to 110 and no hardware counters:

```sh
buftree bench flood --nodes 4 --profile hdd --memory 160MiB --records-per-node 3000000 --result-delay-bound 22s \
    --rate 500000 --drain-seconds 2 --warmup-seconds 25 --seconds 40 --seed 7 --json
perf record -e cpu-clock -F 499 --call-graph dwarf -p PIDS -- sleep 36
```

| ns per operation | Nodes | Gateways | Coordinators |
|---|---|---|---|
| Kernel: sockets, disk requests, waking threads | 580 | 275 | 175 |
| Merging, joining and sorting | 590 | 60 | |
| Block decoding and encoding | 410 | 25 | |
| From and to Arrow | | 140 | |
| Copies and checksums | 120 | 55 | |
| Allocator | 110 | 65 | 20 |
| The rest: calls, timers, reports, scheduling | 440 | 200 | 175 |

No function has more than 2% of the total. The kernel and the rest alone are 1,850 ns, so a data path that cost
nothing would only just meet the target on this machine.

## Each change by itself

The variants of a row ran at the same time on the same loaded cores. No change alters a stored byte.

| Change | Measurement | Before | After |
|---|---|---|---|
| A notification evaluates a waiter's predicate without resuming it, and an ended wait cancels its timer | The flood with 2 nodes at 200,000 operations/s; operations per CPU-second, two pairs | 255,000; 287,000 | 265,000; 291,000 |
| Strings are hashed, compared and copied by their two ends; words are scaled without branches | `block_benchmark`, blocks of 256 KiB, with the next row; ns to encode, decode. `benchmarks.text_table`'s records | 443, 123 | 364, 97 |
| | Sparkov | 524, 145 | 419, 106 |
| | The two in blocks of 16 KiB | 702, 197; 885, 250 | 658, 208; 763, 292 |
| AVX-512 compacts, expands, maps and packs planes, chosen at run time | `block_benchmark`, the flood's runs at 16 KiB | 86, 25.5 | 74, 22.3 |
| | Its leaves at 256 KiB | 81, 16.1 | 73, 12.9 |
| A run's order is checked once per block, and key prefixes stay in registers | `pass_benchmark`, with the previous row; ns per version of a flush, a merge, a sweep, and both | 170, 113, 133, 217 | 161, 93, 125, 180 |

The check of the order read the key that had just been copied, at other offsets, and so waited for those stores. It still
precedes the encoding of its block.

With all but the first row, the flood of 2 nodes took 15.4 and 16.6 CPU-seconds in its nodes, instead of 16.9 and 17.2.

## All together

Simultaneous pairs on the same 4 loaded cores. The later build also has range deletions, which these runs do not use.

| | Before | After |
|---|---|---|
| The flood of 2 nodes, operations per server CPU-second | 284,000; 276,000; 276,000 | 292,000; 295,000; 297,000 |
| `benchmarks.text_table` with 40 batches, nodes' µs per insert | 4.1; 4.1; 4.3 | 3.8; 3.6; 3.9 |
| `benchmarks.wide --interfaces flight --nodes 2 --scale 0.3`, servers' CPU-seconds for the mixed batches of `record-4k` | 2.71; 2.50 | 2.38; 2.24 |
| Of `batch-10` | 4.09; 4.59 | 3.50; 3.53 |
| Of `nullable-40` | 2.06; 2.26 | 1.82; 2.23 |

**That is 3% to 8% in the flood and about 10% for text, far from the targets of 500,000 and of twice the rate.** No run had a mismatch.

Neither link-time optimization nor the scaling to 8 cores was measured: the builds for the one run on an idle machine exceeded their timeout.
With 8 threads at 500,000 operations/s, a node's event loop took 190 of its 1,320 ns per operation, and its network thread 140. Those two therefore allow
about 5 million operations/s, which is more than the [3 million](node-scaling.md) that were reached. `benchmarks.node_scaling` now prints how long
the node was applying rounds, how long those waited for the tree, and the busiest gateway's load.

## No gain, and removed

| Change | Result |
|---|---|
| A cursor computes its next key's prefix one step early, off the tournament's critical path | A flush in `pass_benchmark` took 144, 123 and 142 ns, against 122, 123 and 143 |
| `Seek` and ties in the tournament compare keys inline | A sweep took 97, 123 and 130 ns, against 96, 127 and 134 |
| A decoder assigns both sizes and both offsets as one word each | 21 ns per operation in the flood's profile, against 17 |
| It prefetches the next block, a line per entry | The checksum, which reads a block first, took 46 ns against 47 |
| `ChooseMainDictionary` compares 16 bytes at once, and `SymbolSet::Collect` stops at 65 symbols | 852 ns to encode a row of `nullable-40`, against 848 |

The strings' change itself gains nothing in encoding that table, whose strings have at most 5 bytes: 838 ns before. It decodes 12% faster.

## Filters do not cost 19%

[One run](sparse-passes.md#a-flood-on-one-node) had suggested that. In a profile of one node with 1 GiB and 12 million records at 500,000
operations/s, hashing keys and building filters took 13 of the node's 1,320 ns per operation. The slower run had completed 38%
more operations in its window.

## Not built

These are estimates from the profile, per operation of 3,500 ns.

| Option | Gain | Objection |
|---|---|---|
| Transposing planes with AVX-512 | under 30 ns | 57% of its samples wait for the stores, and rows of 106 bytes would split every one |
| Merging in windows | 70 ns: 5.8 steps at 28 ns instead of 40 | A window ends with any run's block, so it has about 140 entries of up to 150 runs, unless each cursor decodes several blocks. Range tombstones are resolved entry by entry, in the same cursor |
| Estimating a node's stored bytes less than 4 times per second | up to 45 ns, and more with more runs | Levelling extrapolates from the round of each estimate |
| Forwarding blocks undecoded | under 100 ns | Each replica would decode what one holder decodes now, and slices are smaller than blocks in a large cluster |
| Buffered reads of small frames | 10 ns | |
| DATA frames without nghttp2's copy | 15 ns | |
| Resident runs without compression | 150 ns, and 40% of a node's time for text | A node of 256 MiB would flush runs of a third of the size, and merge more |
