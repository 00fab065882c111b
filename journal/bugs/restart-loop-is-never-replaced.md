# A node that kept restarting was never replaced

- **Found by** an independent test of the control plane.
- **Symptom.** Every write of one node failed. It exited, and its unit started it again each second. Its shards stayed under-replicated, the log was never
  truncated, and at `--control-state-limit` all commits stopped. A drained node had the same effect.
- **Cause.** Each registration restarted every timer that leads to a repair.
- **Fix.** `RestartLoopDetector` counts the registrations since a node last wrote a checkpoint of the round of its registration. After three, and the repair delay,
  the node is replaced like a stalled one.

| What a registration restarted or cleared | Effect | Now |
|---|---|---|
| The time since the node went down, and its stall timers | No repair | The loop has its own timer, which also runs while the node is down |
| Its last report, and its silence | A node that died before its first report was never down, and held the log and every checked insert | Inserts do not wait for the report of a node in a loop. Without replicas, it does not hold the log |
| The time after which the holder set gives up its spare host | The node stayed a member that could not sync a fence | It is given up once it has no replicas |
| The time after which levelling ignores a node without replicas | No levelling | It is ignored at once |
| The delay before it gets the control backup again | One failed write per restart | Unchanged: the backup has a spare holder |

| Other option | Why not |
|---|---|
| A node tests its disk before it registers | Covers only failed writes, not a crash or a memory limit |
| The coordinator delays its registrations until it is replaced | Also keeps out a repaired node, and one that has the last copy |
| The stall timers continue across incarnations | The replay after each start counts as progress |

- **A bug of the first fix.** An independent test of that fix restarted a healthy node three times, 10 s apart, and its data was copied away. Nothing requested the checkpoint, and each start
  began a new flush interval. A node now requests it once it has applied the round of its registration (`RareFlushTest`).
- **Cost.** One further flush per registration. Three restarts during one replay that outlasts the repair delay start a repair, which stops when the node has caught up.
  A takeover starts the count again.
- **Tests.** `RestartPeriodTest` and `RestartLoopTest`. Their first version passed without the fix, because it failed the writes from the start of the process, which then never registered.
