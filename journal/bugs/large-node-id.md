# One start of a node with a large id stopped the cluster for good

- **Found by** an independent test of the promises.
- **Symptom.** After `buftree node --id 4294967295` had joined once, every coordinator died on becoming active. With `--id 50000000` the active one took 408 MiB of 256.
- **Cause.** `ProcessMonitor::ComputeClosedRound` sized a vector by the highest id plus 1, which wraps to 0. The last routing group also wrapped around to id 0, unless the group size divides 2^32.
- **Fix.** The function looks rounds up by id, and the last group ends at the highest id. Every id works, so a cluster that has such a record needs no repair.
- **Cost.** Map lookups instead of an index for each scanned replica; not measured.
- **Test.** `NodeRecordTest.NodeWithTheHighestIdServesLikeAnyOther`.
