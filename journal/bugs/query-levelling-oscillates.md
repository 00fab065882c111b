# The levelling of queries could move the same shards back and forth

- **Found by** `simulate --seed 300227` at 8efe509, the only failure in 2,000 seeds. It has not been shown on real processes.
- **Symptom.** After the faults, the queries of two shards move between two nodes for ever. Each move plans a round, so the scenario never sees
  `durable_round` reach `planned_round`. Every shard is fully replicated, and the history has no violation.
- **Cause, by reading.** A move is sized to half of the difference by the source's estimate, which counts a cut granule as half. What the move changes in the two totals can be larger by a
  granule per run. If that is twice the difference, the reverse move is due. The scenario's `min_move_bytes` is at most 32 KiB; the default is 2 MiB.
- **Not reproduced in a cluster.** The seed no longer replays. Idle simulated clusters of 2 to 5 nodes, with a `min_move_bytes` of 1 or 16 KiB and records of up to 25 KB, stopped moving. Two that still
  moved after 2 minutes were not followed further.
- **Fix.** A node that has had the same shards and queries three times within its last 32 changes is no source of the levelling. That ends when the updates reach 5% of the stored bytes, or a node comes or goes.
  It also covers longer cycles, and moves of replicas.
- **Rejected.** Having the target measure the range too: the error is in the totals, which are not sums of ranges. Widening a node's bounds after it has both gained and lost bytes: ordinary levelling does that.
- **Test.** `LevellingTest.MovesThatOvershootEndUntilTheDataChanges`, which feeds the planner such reports.
- **Cost.** Up to 32 hashes per node.
