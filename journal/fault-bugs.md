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
| A gateway called an acknowledged sequence number invalid | History checker, on separate machines, once; 15 similar partitions did not repeat it | A gateway refreshed its view by asking the active coordinator for its index, without an append. A coordinator that had just been deposed answered. This had been judged harmless. | A refresh is an empty command in the log. A directed simulator test failed 10 of 10 times before, and the simulated client now treats that error as a violation. |
| A healthy 64 MiB node was demoted for applying no rounds | History checker, seeds 1050 and 1150, with `--node-timeout 1s` | Only a finished round counted as progress. Rounds took seconds, probably because a 2 MiB cache held too few 1 MiB segments. | Each applied slice counts, and small nodes get segments half that size. |
| `status` showed full replication just after a host and the active coordinator were lost, and a second loss then stopped the rounds | History checker, in CI | The new coordinator counted nodes that it had never heard from, and replacement holders that had not copied their segments yet. | A copy counts only once its node has reported it. |
| A failed `fsync` cost a valid copy, and a rolled-back disk on another host then cost the last one | Simulator, seed 17085 at 96d22e6 | A read between the failure and the process's exit met a lost page, and the node reported its copy as damaged. | Damage is reported only after a checkpoint has succeeded. |
| A host loss held commits back for 3 s | Flood with a killed host | The repeated queries of 250 open batches counted as 375 MB of backlog. | Only a batch's first pass counts. |
| After a gateway's loss, nodes spent 8 MB/s spooling | The same flood | A stream was spooled if its oldest chunk was 1 s old. Once spooled, it always was. | A stream is spooled only if it takes under a quarter of the outbox per second. |
| A 64 MiB gateway reached its cap beside a paused node | Test of a lagging node | Abandoned copies stayed in memory for the 5 s of their calls, and each of 16 waiting commits held several copies of its key samples. | A stalled node gets at most 256 KiB more, and three uploads take samples at a time. Both changed together: 64 MiB fell to 48. |

A review of the protocol code, aimed at what the simulator does not exercise, found four more. The
first three now have directed tests.

| Bug | Cause | Fix |
|---|---|---|
| A valid replica could be erased, and with the other one lost, the data | A live node that was taken to be down registers again. A report of its next checkpoint could overtake that registration, which then looked like an outdated disk. It needs a checkpoint to finish within one message delay, and no seed had produced that. | Reports and finished backfills of a node that is down do not count. |
| An empty table with two of three hosts lost was never repaired, so the log grew for ever | Moving an empty table's replica required all its nodes to be up. | It is otherwise backfilled like any table. |
| Dropping a table did not release nodes that waited for its lost segments | Updates were always fetched. | Those of a dropped table are skipped. |
| A process could exit after calling an address that a gateway had taken over | An unknown method had the status of an unknown format version. | It is a plain error. |

The first bug in the first table was located by wrapping each node's tree in a tracer for one key and replaying the seed.
Two replicas had received the same six versions, and one scan returned only the oldest.

Twice the simulator passed because the harness was kinder than production. Both were found only by the
checker, which was written without knowledge of the code.

## Bugs outside the simulator's draws

Over 11,000 seeds passed on 0.2.0 (10,080 at `330c8d6`, 1,000 at `0f9cd98`), yet it had these bugs. No
number of seeds could have found them, because no seed drew the option or the fault.

| Bug | How it escaped | Fix |
|---|---|---|
| A crash during a backfill revived deleted records | Workers seal updates only from 3 threads on. The simulator drew 1 or 2, and the history checker's 64 MiB nodes have 1. No tree test combined a copy, workers and a crash. | See below. |
| A read error on `tree-manifest` kept a node down, and one on a block failed a scan with a plain error | The simulated disk could flip bits but never fail a read. | Every read of the tree goes through one function that returns corruption. |
| A read error marked the wrong keys as damaged | The same. A checksum names its block, but a failed read covers the read-ahead too: a cursor blamed its first granule, and the scrubber the whole extent. | A cursor halves the read until it succeeds or is one granule. The scrubber reads the granules singly. |
| A read error in the log kept a node down | The same. With read errors drawn, 4 of the first 120 seeds failed for it. | The log treats it as a damaged record. |

**Sealing.** A backfill adds a key's versions newest first, and a restarted one does not repeat a
tombstone that its source has purged. So what survives a crash must be a prefix of what was added. A
run got its id when its worker finished, and a flush took all runs, so an insert could become durable
while a worker still held its tombstone. `SealingTest` showed live deleted records in 2, 12 and 8 of 30
seeds at 3, 8 and 12 threads, and in none at 2. It shows none now. With the bug planted again, 195 seeds of the
wider simulator all passed: a batch boundary must fall between two versions of a key, and a crash, a
purge at the source and a restarted backfill must follow. So a node now checks the cause, not the effect: a batch
that a worker finishes must be newer than every run that a flush has written. With a flush that takes all sealed runs,
8 of the simulator's first 12 seeds fail, and `scripts/check-planted-bugs` plants that.

| Option | Cost |
|---|---|
| Publish runs in order | A finished batch stays uncompressed until its predecessors end, and every pass copies and sorts it again. |
| Wait for the workers before each step of a flush | The flush stalls just when memory is full. |
| Assign the id at the start, and flush only up to the first missing id (chosen) | Readers see each run at once. A flush step may leave a few batches for the next run. |

Only the third was built. The query buffer also seals on workers, but queries are not durable and each
batch carries its own round and drops, so their order is immaterial. Merges finish in any order too,
but have disjoint ranges, and the manifest commits their edits in the order of installation.

**The wider draws.** [The manual](../docs/faults.md#how-this-is-tested) lists them. Two early failures were the injector's own:
a rolled-back disk brought back a read error on a whole file after that fault had ended. They showed
what a disk that fails every read for good does. Its node is refilled again and again, and answers stay
right, but the shards regain their copies only once that node is stopped.

**Invariant checks.** A violation in the control state aborts every process at the same entry, also
after a restart. Halting instead would leave the broken directory in force, and nodes drop data on its
authority. A scan of all shards per entry would make each process's work grow with the cluster, so the
directory records the edited ranges, and only the simulator scans all.
The order checks raised the cost per entry from 19.5 to 21.1 ns in `BuildResidentExtents`, and from 28.2
to 30.1 ns in `BuildSegment` (40,000 entries with 20-byte keys and 64-byte values; the best of 2,500
calls, old and new alternately, on a loaded machine).

## Seeds with the wider draws

Seeds passed without a failure: 5,320 at `319b9a3`, from 20,000 and from 30,000 on, and 4,700 at `041e11d`, from
40,000 and from 50,000 on.

Of 5,320 seeds at `a4e1359`, from 71,000,000 on, two failed: one lacked rows ([isolation](isolation.md)), and one stalled
([urgent results](urgent-results.md)). The 40 seeds that each change had passed were too few for faults this rare. After
both fixes, 10,000 seeds passed at `3dccce1`, from 72,000,000 and from 73,000,000 on.
