# Nodes with many threads exceed a `--memory` of 64 MiB

- **Found by** history campaigns that recorded peak memory.
- **Symptom.** With TLS, bursts, exports, large results and faults, nodes with `--threads 8` peaked at 57.8, 67.5 and 75.0 MiB in the campaigns
  of seeds 200, 168 and 312. The last two had three copies. With 2 threads, the default for that memory, seed 108 peaked at 59.3 MiB.
  Three nodes under inserts, ranges, exports and pauses peaked at 75 MiB with 8 threads and three copies, and with two copies at
  62 MiB (8 threads, capped disks) and 59 MiB (2 threads). Each figure is one run.
- **Cause.** The memory plan deducts a constant for stacks and scratch memory, whereas [those grow with the threads](../allocator.md).
- **Open.** No fix was tried. Limiting `--threads` by `--memory` would ignore an explicit option, and these runs do not show that it suffices.
- **Test.** `tests/cluster/test_known_issues_memory.py`, expected to fail. It exceeded the budget in 2 of 6 runs.

## A profile

One run of that test with the heap sampler peaked at 62 MiB. The highest node had 35 MiB live, where the plan has 28. No single cause stands out:

| Allocation | MiB |
|---|---|
| Received frames | 4.1 |
| Resident updates | 4.2 |
| Chunks of scans, which grow by doubling | 3.4 |
| Extents and blocks that are being written | 5.9 |
| Segments that are read from the log, and decoded | 5.3 |
| Decoded blocks and read-ahead | 3.6 |
