# A repair that did not finish

## The bug

The history checker's seed 834045 (8 nodes with 64 MiB, 32 MiB/s and 200 IOPS, with bursts, exports and hot
ranges) rolls one host's disks back. The wait for the refill timed out after 300 s. In a reproduction on 4
cores, 22 shards still lacked a copy after 330 s, and the two targets received 0.0 to 0.3 MB/s each.

It escaped because the simulator's disks have no speed, and the flood with a host loss has nothing else to
do: no exports, no layout changes, and four times the memory.

Reading the path of a chunk showed that a repair queued behind optional work at every step.

| Step | Before | Now |
|---|---|---|
| Planning | A source that served any move, even a levelling one, started no repair. Drains ranked with repairs. Striping and scattering went on, and added 70 shards in 3 minutes | Only repairs count against a repair. Nothing optional starts while one runs |
| The target's choice | Two jobs, in key order, whatever their purpose | Repairs first, from up to four sources |
| The target's pace | While it trailed the rounds, a copy waited for twice its bytes in rounds, or 1 s. A node that trails for late results applies little, so that was one chunk of 275 KB per second | A repair yields only if the tree is full |
| The source's cursors | Refused when exports held them all | Four of its own |
| The source's memory | A share of 8% of the tree's memory, in turn with exports and layout copies. At 64 MiB the decoders of 49 slices take 1.2 of those 1.4 MB, so each request read one granule. An idle reader was taken away, and opened all slices again | A scanner of its own, with as much as a pass: 12% |
| The source's disk | One foreground request among those of the passes and the other scans | A class with the weight of all foreground requests. Other scans fall to background, and the scrubber pauses |
| Log segments | Copied at background priority | In the repair class |

The changes were not measured apart. With all of them, on the same cores, 142 shards were refilled in 75 s at
2 to 6 MB/s per target, and the campaign completed its six faults with no violation in 6,329,652 operations.

Not chosen:

- **Copying run by run**, which would read whole extents. The target may purge a tombstone before an older
  run's insert arrives, and no other replica could continue from a position.
- **Giving the repair the slot of a pass.** A node with two passes would then not merge for the whole repair.
- **Pausing the moves that are running.** They hold the horizon, so old versions would grow meanwhile.
- **Striping small ranges during a repair.** Without unstriping, the directory would have no bound. A hot range
  now slows the commits until the repair ends, which costs only time.

## Inserts were refused although the pacer would have held them

`InsertsAreSlowedSoThatTheRepairHasSpace` ran with one seed, and failed with others. The retained log can take
the insert limit below the committed bytes. Admission makes a batch wait then, but three other checks came first:

- The gateway refused the segment by its own copy of the limit. The control state now says that inserts are paced.
- The pacer's bound was up to 250 ms older than the limit in the entry that refused the commit. Admission now
  compares with that limit too.
- Pacing ended with the last copy, seconds before the log was freed. It now lasts 30 s longer, for batches that
  do not fit.

Without these changes, seeds 3 and 7 failed among the 12 that ran. With them, seeds 1 to 50 pass.
