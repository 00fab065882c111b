# Allocator settings of the server processes

A process has a memory budget, but glibc keeps freed memory in up to eight arenas per core, and maps
and unmaps large buffers one at a time, at a page fault per 4 KiB. `HeapLimiter` allows one arena per
256 MiB of budget, raises the `mmap` and trim thresholds to 1/16 and 1/8 of the budget, routes Arrow
through `malloc`, and calls `malloc_trim` once resident memory passes 75% of the budget.

Measured with 4 nodes of 256 MiB and `bench flood --cluster DIR --profile none --mix steady
--records-per-node 2000000 --seconds 15`, alternating, with `mallopt` and `malloc_trim` replaced by
empty functions for the default. Other work held the machine at a load average of over 100, and the
first pair of runs was cut off after 130 s.

| | glibc's defaults | `HeapLimiter` |
|---|---|---|
| Highest node peak | 474 and 253 MiB | 191 and 142 MiB |
| Highest gateway peak | 142 and 93 MiB | 128 and 75 MiB |
| Page faults of all nodes | 619,000 and 330,000 | 555,000 and 128,000 |
| Page faults of both gateways | 1,050,000 and 292,000 | 57,000 and 31,000 |
| Operations per second and node, second pair | 51,400 | 43,700 |

The rates say little under that load. Not yet measured: each setting by itself, and whether the
single arena's lock costs throughput on an idle machine.
