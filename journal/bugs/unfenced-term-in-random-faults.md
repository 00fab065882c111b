# A term stays unfenced after random faults

- **Found** by `simulate`, in seeds 7792 and 7996 of 7000 to 7999. Both have two copies, and ended with `is_log_unverified` and unfinished clients.
- **Wrong guess.** Both looked like the [fence's](../term-fence.md) intended refusal. Only one was.
- **Seed 7792 was a bug.** Of two hosts, one had damaged disks. On the other, a new node without replicas was down for some seconds, and stayed in the holder set.
  The log was truncated without it, so its intact directory counted as outdated, and its host as the second missing one.
- **Fix.** The log is retained for a node that is down until it has left the set. That takes a few entries, or `repair_delay` for a spare host.
  Counting such a directory as intact was rejected: it cannot be told from one that was rolled back.
- **Seed 7996 exceeds the fault model.** A host is destroyed, with the active coordinator, in the cluster's first second, when only two of three hosts have been admitted.
  [No design](../term-fence.md#what-no-design-can-detect) can serve there. The [simulated operator](../term-fence.md#the-simulated-operator) starts the host on empty disks, and every check passes.
- **Tests.** `RestoredLogTest.SpareHostWithoutReplicasFencesATermAfterItWasDown`, and both seeds in `ScenarioTest`. Any change of the timing changes their faults, so `UnfencedTermTest` constructs the runs that need the operator.
