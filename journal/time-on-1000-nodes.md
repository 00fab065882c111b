# Where the time goes on 1,000 nodes

## Questions

One machine cannot show rates beyond about 64 nodes, and [the earlier runs](many-machines.md) kept too few counters.

1. Which rate per node does 0.8.0 sustain on 1,000 nodes, and which on 16 nodes of the same kind on the same day?
2. What do the machines wait for at that rate and above it: CPU time, the disks' caps, rounds, the coordinator or the slowest machine?
3. Which clients are last in the export, and why?
