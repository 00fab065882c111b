# The allocator of the server processes

## Problem

A process has a memory budget, but glibc keeps freed memory in up to eight arenas per core, and maps
and unmaps large buffers one at a time, at a page fault per 4 KiB.

## Options

All runs use 4 nodes of 256 MiB and `bench flood --profile none --mix steady`, on a 32-core machine
that other work held at a load average of 70 to over 100.

**One glibc arena**, with the `mmap` and trim thresholds at 1/16 and 1/8 of the budget, and
`malloc_trim` above 75% of it (version 0.1.0). Two alternating pairs of runs:

| | glibc's defaults | One arena |
|---|---|---|
| Highest node peak | 474 and 253 MiB | 191 and 142 MiB |
| Highest gateway peak | 142 and 93 MiB | 128 and 75 MiB |
| Page faults of all nodes | 619,000 and 330,000 | 555,000 and 128,000 |
| Page faults of both gateways | 1,050,000 and 292,000 | 57,000 and 31,000 |

That keeps the budget, but a profile showed its price: of about 4,800 ns per operation, 380 in
glibc's free lists and 130 in the kernel for the arena's lock.

**tcmalloc** (gperftools) has caches per thread above one page heap, so memory that one thread frees
serves all others. Preloaded into the 0.1.0 binary with its default settings and no trimming, beside
a simultaneous run without it:

| | One arena | tcmalloc |
|---|---|---|
| Operations per server CPU-second | 249,000 | 281,000 |
| Highest node peak | 194 MiB | 209 MiB |
| Highest gateway peak | 115 MiB | 144 MiB |

**jemalloc** was not measured: a coordinator of the one attempt exited while starting, and the cause
was not examined. conda-forge's **mimalloc** does not replace `malloc`.

## Decision

tcmalloc. At first the heap limiter limited its thread caches to 1/64 of the budget, turned off its gradual release
of pages, and released the excess above 75% of the budget. Sanitizer builds use their own allocator.

The allocator still took about 200 ns per operation, half of it in moving objects between threads'
caches. A node at that threshold had 91 MiB live, 64 MiB of free pages and 7 MiB in caches. An
overloaded node stays there and peaked at 219 MiB; it then spent about 200 ns per operation on page
faults, because released pages are soon needed again.

## Page faults under an ordinary flood

Not only an overloaded node stays at the threshold. In the flood of [cpu.md](cpu.md#wake-ups), nodes of 128 MiB
called `madvise` 200 times per second each, and spent 270 to 350 ns per operation on that and on page faults.
tcmalloc looks for the best fit among resident and released spans alike, so a heap that has once been larger
than the threshold keeps faulting in what was just released. Trimming bought little: two runs at the same time gave

| | Trimmed above 96 MiB, caches of 1/64 | Not trimmed, caches of 1/24 |
|---|---|---|
| Node's peak | 104 MiB | 111 MiB |
| Page faults and `madvise` in nodes, ns per operation | 335 | none sampled among the top entries |
| tcmalloc in nodes, gateways | 260, 152 | 168, 119 |

With the threshold at 87%, two clusters were then overloaded for 4 minutes, with a burst, on 4 cores that
they shared with a compiler. Nodes peaked at 122 of 128 MiB and at 231 of 256 MiB. The first margin is too
small for a cgroup, which also counts the kernel's memory. So the headroom is an eighth of the budget, but at least
24 MiB, and at most the former quarter: the thresholds are 48, 104 and 224 MiB for 64, 128 and 256.

The minimum was first 20 MiB. After other changes had raised a node's live memory, the same flood peaked at 120 and
114 MiB with it, and at 111 MiB with the old 32, which cost about 100 ns more in a simultaneous run. Peaks were up to
15 MiB above the threshold, so 24 leaves 9. A node of 128 MiB therefore still trims; one profile had 90 ns in `madvise`.

`tcmalloc.heap_limit_mb` would enforce a limit without polling. It was not tried, because an allocation
above that limit fails.

## The later trimming is withdrawn

With the later trimming and the larger thread caches, nodes of 256 MiB peaked at 258 to 271 MiB in six overloaded
[standard runs](standard-runs.md). The limit matters more than 220 to 455 ns per operation, so both settings are
those of 0.2.0 again; `d39df36` and `178afa7` have the others. No standard run has shown whether that suffices,
since blocks grew in the same period.

## Releasing pages in the allocating thread

A burst test failed in CI with a node at 64.8 of 64 MiB, and history campaigns had nodes at up to 93 MiB. The tests
had passed because an unloaded node peaks at 57 MiB, and because no campaign asserts memory. [A sampling
profiler](../docs/internals/benchmarks.md#memory-profiles) recorded the live allocations at each process's peak. Polling was only the smallest of four causes.

| Cause | Evidence | Change |
|---|---|---|
| Every worker thread kept the codec's scratch memory, and the number of threads had no bound | Burst: 7 of 27 MiB live. Campaign with text, TLS and 64 MiB: 21 of 37 MiB, with up to 25 threads | A pool of workspaces; 2 to 3 MiB in that campaign. Scratch vectors no longer double. Small segments have blocks of 64 KiB, and are decoded without a second buffer |
| A worker reported its result before it counted as idle | From the code: on a busy core the event loop preempts it and starts another thread | It is idle first. At most 15 threads in that campaign |
| At 64 MiB the plan deducted 32 MiB, not the documented 36 | 21 MiB of code (27 with TLS) and 7 MiB of library data and stacks are resident before any heap | 36 MiB. Pages of code are released when no free page is left |
| A thread polled the resident size every 10 to 50 ms | It cannot see pages that are allocated and untouched, and needs a core | An allocation hook compares committed pages with the target after every 1/512 of the budget. [Later](routed-cpu.md), replaced allocation functions do |

An overloaded node of 256 MiB had 194 MiB live, and peaked at 228 MiB with the threshold at 192. So the shares fit, and
the tree keeps its memory. The 258 to 271 MiB of the standard runs are not reproduced. A likely cause is that a page
fault or `khugepaged` makes released pages resident again as part of a huge page, while tcmalloc counts them as released
and never releases them again. The first release therefore turns huge pages off for the process.

| Option | Objection |
|---|---|
| `tcmalloc.heap_limit_mb`, raised by a new-handler | tcmalloc logs each failed allocation, and something must lower the limit again |
| A worker pool of fixed size | Jobs also block on the disk, so a round's job would wait behind a sweep's reads |
| Freeing the scratch memory after each job | It does not bound concurrent jobs, and each job would zero it again |

The tests that assert memory then ran with the old and the new binary at the same time, beside four busy loops on four cores
of a machine with a load average of 85 to 105. These are the peaks of each run in MiB, with a budget of 64 unless stated.

```sh
python -m benchmarks.peak_memory --runs 6 --busy-processes 2 pytest tests/cluster/test_stalls_and_bursts.py -k 'burst_stays and empty'
```

| Test | Process | Before | After |
|---|---|---|---|
| Burst, `empty` | node | 57.5, 58.5, 58.9, 59.2, 60.1, 61.0 | 51.2, 52.2, 53.0, 53.2, 53.4, 53.6 |
| The same with six busy loops, and all changes of this entry | node | 57.5, 57.7, 58.1, 60.7 | 51.6, 52.4, 52.5, 52.5 |
| Burst, `range` | node | 56.2, 60.4 | 55.1, 55.6 |
| Burst, `spread` | node | 58.0, 59.7 | 53.2, 53.3 |
| `test_large_data.py` | node | 57.1, 58.0 | 50.6, 51.3 |
| `test_quotas.py` | coordinator | 55.1 | 52.0 |
| Pauses, with 256 MiB | node | 61.9 | 61.8 |
| `test_bench.py`, with 256 MiB | node | 77.0 | 68.1 |
| Campaign 834045, first 2.5 minutes, not simultaneous | each node | 67 to 83 | 55.7 to 57.5 |

Overloaded nodes, with results 76 to 92 s late, peaked at 112 of 128 MiB and at 226 of 256.
The failure itself did not recur in those runs. The old peak followed the live memory, while the new one stops at the target of
56 MiB until the live memory alone needs more. Libraries take 46 MiB while they load, which is the lowest peak of any process.

## Callers without a bound on their jobs

Campaign 200 has 64 MiB, TLS and `--threads 8`. A node had 51 threads there, with 10 MiB of stacks and library data
instead of 7, and peaked at 63 MiB. Three callers started a job per item: the decoding of segments, reads of the result
spool, and its hole punches. They now run at most 4, 4 and 1. In a second run the nodes had at most 26 threads,
and peaked at up to 62.1 MiB. Eight passes and eight scans leave such a node little slack; its default is two of each.

A reader that keeps flushed extents alive is still not counted. At 256 MiB the resident updates took 43 MiB of a share of
35. Counting them would let a slow reader stop the updates. [Later](bugs/passes-keep-flushed-updates.md), the sweep deducts them from its reads.
