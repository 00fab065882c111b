# The levelling of queries can move the same shards back and forth

- **Found by** `simulate --seed 300227` at 8efe509, the only failure in 2,000 seeds. It has not been shown on real processes.
- **Symptom.** After the faults, the queries of two shards move between two nodes for ever. Each move plans a round, so the scenario never sees
  `durable_round` reach `planned_round`. Every shard is fully replicated, and the history has no violation.
- **Suspected cause.** The two replicas estimate different sizes for those shards, and the difference exceeds the scenario's `min_move_bytes` of at
  most 32 KiB. The default is 2 MiB.
- **Still open.** No fix has been attempted, and there is no test: a seed replays only on the same code.
