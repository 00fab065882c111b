# Holders that wait for memory in a large cluster

## Problem

On [1,000 nodes](time-on-1000-nodes.md#a-development-build-on-the-same-machines), rounds nearly stood still for 15 to 25 s at a time once they were full. No machine was starved then.
In one sample of 7 s, 22 groups were a round ahead of the other 18. By the relays' waits, about 30 holders blocked the leading groups. Three holders decoded 35 to 70 MB each, mostly from memory, and the median one nothing.

A holder's pool takes 3 or 4 decoded segments, and a full round gives it 0.67 on average, at random. So among 1,000 holders some are always full, and every group needs every holder.
The simulator, with batches twice as large to make that likely among 128 nodes, showed what filled the pools of loads that waited for over 2 s:

- **Segments that a hedge had loaded,** with one or two readers whose calls had been cancelled. They took 56% to 61% of a pool for 5 s, since only regular loads were ever cut.
- **Segments that half of the groups had read.** They were cut only once two thirds had. That suits nodes, whose slices add up to two copies, but not groups.

## Change

An item that was loaded for a few readers is cut to their slices when memory is short, and those do not delay the next such load. An item that groups read is cut once a third of them has it.
One more load can thereby exceed the pool by an eighth of it.

## Measurements

In virtual time, with temporary switches. Each cell has the count of samples in which a load had waited for 2 s, the longest time between two closed rounds, and the inserts per node and second.

```sh
simulate_scale --nodes 128 --group-size 8 --nodes-per-host 2 --cores-per-host 1 --consecutive-ids --data-scale 1024 --disk-bandwidth 8MiB \
    --slow-hosts 4 --slow-host-stride 9 --slow-seconds 15 --slow-host-speed 0.4 --max-steal-milliseconds 700 \
    --phases flood --rate 36000 --batch-size 100000 --warmup-seconds 3 --seconds 30 --result-deadline-seconds 200 --seed SEED
```

| Change | Seed 2 | Seed 4 | Seed 5 |
|---|---|---|---|
| None | 6, 9.0 s, 6,770 | 1, 8.1 s, 6,680 | 2, 4.7 s, 6,630 |
| Only the hedges' items | 4, 9.6 s, 5,990 | | |
| Only the groups' items | 8, 9.6 s, 6,480 | | |
| Both | 0, 4.3 s, 6,860 | 0, 5.2 s, 6,570 | 0, 8.6 s, 6,530 |

Together they remove the long waits for memory. **The simulated rate does not change,** and the longest gap is within its spread: 16 groups and 128 holders have few such waits to begin with.

## Not built

| Option | Reason |
|---|---|
| Smaller segments | They would even out the holders, but multiply the slices, which have about 50 entries already |
| The planner chooses the less loaded of a segment's two holders | It would double the relays' peers |
| Cut and compress a segment for all groups when it is decoded | It would take a third of the memory, but responses would need a payload per part |
