# Building the segments of one upload in parallel

A burst of 50 million inserts should be acknowledged in 15 s. One upload encoded a segment's rows, then sorted and compressed them, and only then
read on, so it used one core however many the gateway had. Only the store overlapped.

| Option | Result |
|---|---|
| Build a cut segment under a further encoder permit, if one is free | Chosen. The permits already bound the memory, and many small uploads behave as before |
| Also encode record batches in parallel | Not built. The digest is one running hash and stamps are running counts, so it needs a merge step, and the target is met without it |
| One batch through several gateways | Not built. It changes stamps, digests and fences, and gains nothing with one producer |

Stores still start in the order of the cuts, because rounds divide a batch by it. The last free permit is never taken for a build: a build that waits
for the `stores` budget would otherwise keep another token's upload from starting. An overlapped build copies the buffered queries, which
`CombineHotKeys` reads.

`python -m benchmarks.large_upload --rows 50000000 -- --nodes 8`, from Python, on 32 idle cores over a memory file system, alternating:

| `--memory` | Before, s | After, s |
|---|---|---|
| 256 MiB | 19.0, 16.8, 15.1 | 11.1, 9.8, 9.8 |
| 1 GiB | 17.3, 16.7, 15.7 | 10.5, 9.7, 10.0 |

Four times the permits gain nothing, so building is no longer the limit. Receiving, validating and encoding a message still run in turn; they were
not profiled separately. The total CPU time did not rise.
