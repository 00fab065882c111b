# The flood on many machines

## Questions

One machine shows balance and liveness on 1,000 processes, but not rates. These need real machines:

1. Does the final placement remove the imbalance of 2.9 that held 1,000 nodes at 44% of the rate per node of 16?
2. Does CPU time allow 80%, on nodes, gateways and the coordinator's thread?
3. Do a hot range, a burst and an export pass at that size on capped disks?

The reference on 16 nodes comes first, then 256 nodes, which cost a quarter as much as 1,000 and have the routing level.
`benchmarks/scale-run` is the harness.

256 nodes held 24,000 operations/s each, a hot range and a burst. That leaves the costs that grow with the square of the size,
and the coordinator's thread, which only 1,000 nodes show.
