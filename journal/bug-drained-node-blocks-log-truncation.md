# A drained node with a full disk stops log truncation

**Found by** an independent test of the operator's procedures.

**Symptom.** After `drain-node` of a running node with a full disk, `durable_round` does not advance. The log
fills the other disks, while `status` reports a healthy cluster. Freeing space on the drained node avoids it.

**Cause.** `ProcessMonitor::ComputeDurableRound` takes the minimum over every node that is not down, including
one that has no replicas and cannot write a checkpoint.

**Still open.** No fix has been attempted. From reading the code, omitting the node from the minimum is not
enough: `RoundApplier` waits for the round after its last applied one, which truncation could remove. And
`HasUsableCheckpoint` treats a checkpoint before `durable_round` as outdated, so a restart would reset the
node's directory. A fix must first establish that the node holds no needed results or segments.
