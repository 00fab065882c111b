# Bugs that the fault tests found

Three kinds of test were used: random seeds of the simulator, directed simulator tests of one fault
each, and the black-box history checker on real processes.

| Bug | Found by | Cause | Fix |
|---|---|---|---|
| Stale and missing rows, and revived deletes | Simulator: 15 of the first 300 seeds. Seed 107 needed no fault | The versions of one hot key can span two extents. Cutting a run at that key, as a shard move does, left a remainder with the same lower bound as the next extent, and it was reinserted after it. A reader then met an old version first, and a backfill copied only that one. | The remainder goes back where it was cut out. All 300 seeds passed, and the next 1,200. |
| A full disk stopped the cluster for good | Directed test with 24 MiB disks | Inserts were refused only once the reserve was reached. By then 3.4 MB were committed and could not be applied, the log could not be truncated, and deletes queued behind them. | Nodes report how many more bytes the cluster may commit, counting what is committed but not yet in their trees. |
| Deleting 98% of the records freed no space on a full disk | History checker | History for `export --at` held the horizon for 10 minutes, because deletes are few bytes and so looked cheap to retain. The directed test had missed it by setting the retention to 0. | 30 s when disks are low. The directed test uses the default. |
| A flipped bit in the manifest kept a node down | History checker | The node refused to start. The simulator had hidden this: it wiped such a node, "as an operator would". | The node sets the tree aside and is refilled. The simulator no longer helps. |
| Results stalled for 100 s during a repair | History checker, seeds 131 and 150 | The refilling node gave its tree's capacity to the copy and applied 80 rounds in 120 s. Every result waits for the slowest node that is up. | The copy yields to the rounds, for up to 200 ms per chunk. |
| A host loss held commits back for 3 s | Flood with a killed host | The repeated queries of 250 open batches counted as 375 MB of backlog. | Only a batch's first pass counts. |
| After a gateway's loss, nodes spent 8 MB/s spooling | The same flood | A stream was spooled if its oldest chunk was 1 s old. Once spooled, it always was. | A stream is spooled only if it takes under a quarter of the outbox per second. |
| A 64 MiB gateway reached its cap beside a paused node | Test of a lagging node | Abandoned copies stayed in memory for the 5 s of their calls, and each of 16 waiting commits held several copies of its key samples. | A stalled node gets at most 256 KiB more, and three uploads take samples at a time. Both changed together: 64 MiB fell to 48. |

The first bug was located by wrapping each node's tree in a tracer for one key and replaying the seed.
Two replicas had received the same six versions, and one scan returned only the oldest.

Twice the simulator passed because the harness was kinder than production. Both were found only by the
checker, which was written without knowledge of the code.
