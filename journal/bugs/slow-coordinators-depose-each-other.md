# Equally slow coordinators replaced each other

- **Found by** runs of 1,000 nodes on 32 saturated cores: a burst had 6 takeovers without a fault, and [another](../scale.md#1000-nodes-on-one-machine) one every 15 s.
- **Reproduction.** 300 nodes on 7 overloaded cores had a takeover after 10 s without an entry, and then a fence of 45 s. With 100 nodes, and the coordinators and etcd on 2 cores beside
  100 busy loops, a standby twice found the active one silent for 0.5 to 1.5 s, and then read 3 and 4 new entries from etcd. One attempt became a takeover. A run with 200 loops had none.
- **Causes.**
  - The 10 s without an entry were elapsed time, however little of it any coordinator could use. A standby's call also ended after 2.5 s, so it saw no entry of a coordinator whose loop lagged by more.
  - The allowance for silence came from the standby's timers, which were about 50 ms late. A process that mostly sleeps gets a core promptly, whereas a busy one has used its share.
    Each server has its own session, and so its own scheduling group on this kernel, which probably makes even its heartbeat thread wait.
  - The successor then met [a flood of proposals](coordinator-exceeds-memory.md), behind which the reports of the fence waited.
  - A gateway failed a commit after 10 s without an answer, although the coordinator answered its probes. The client then uploaded all its waiting batches again.
- **Fix.** [A standby measures its own share of a core](../liveness.md#a-standby-that-would-be-no-faster) before it takes over. A gateway's 10 s start again while the coordinator holds its calls or answers its
  reports, for up to 2 minutes.
- **Two gaps in that fix.** An independent test at load averages of 230 to 330 found a killed coordinator replaced after 1.5 to 6.9 s, against 0.8 to 1.0 s before. The further time is now one call
  to the active coordinator alone, which a refused connection ends. And by reading, a coordinator that had appended nothing for 10 s started a new term itself, as it must after a suspension.
  It now does so only if its heartbeat thread has stood still for 5 s.
- **Afterwards.** One run with 200 busy loops and one of 300 nodes had no takeover under load. That proves little, since 0.9.0 had one in only two of four such runs. A kill cost 0.6 to 1.6 s at load averages of 110 to 190.
- **Cost.** A takeover takes 15 ms longer on an idle machine, unless the process has ended. With N busy threads per core, a paused coordinator is replaced N − 4 takeover timeouts later, up to the same 5 s as before. At a load average of 300, the next acknowledgement came 1.9 to 8.4 s after a pause.
- **Tests.** `StandbyOnSaturatedCores*`, `StallTimeoutCountsTheCpuTimeThatTheStandbyWouldHave`, `OnlyASuspendedCoordinatorStartsANewTermAfterALongDelay`, `RequestWaitsForASlowCoordinator`.

## On 1,000 nodes

**The takeovers remain.** Run 3 of the known issues, with a flood of 80 s, on 32 cores that ran nothing else. 0.9.0 and ec3be27 alternated.

| | 0.9.0 | ec3be27 |
|---|---|---|
| Terms begun after the placement | 3, 3, 4 | 4, 3, 2 |
| Nodes declared down | 0, 3, 6 | 0, 5, 3 |
| Acknowledgement p99, s | 17.7, 21.2, 22.7 | 13.7, 18.4, 30.2 |
| Result p99, s | 32.2, 36.8, 43.7 | 26.3, 27.5, 50.6 |
| Peak of a coordinator with `--memory 128MiB`, MiB | 205, 202, 190 | 111, 112, 113 |
| Peak of a node, MiB | 102, 101, 109 | 93, 101, 97 |

In the logs that were read, each new term follows transactions of etcd that timed out. The standbys then take over after 300 to 500 ms of silence, so their own CPU share did not extend the timeout.

## A timeout of etcd ends the term (open)

- **Cause.** An append that takes over 3 s has an unknown outcome, so the coordinator gives up its term and refuses all calls. The standbys take that for silence. Whoever wins then needs a fence.
- **Reproduction.** A local cluster of 4 nodes, with SIGSTOP for its three etcd processes.
- **Attempt.** The coordinator stayed active and repeated the same append for up to 10 s, while every standby had reported in the last 3 s. If the comparison failed, the head showed whether an earlier attempt had succeeded.
- **Why it was not kept.** The time in which a takeover and a restore of etcd could pass unseen grew from about 3 to 6 s, whereas a suspension is now verified from 1 s on. A repeated append needs that verification too.
  The two were not tested together. By the code, a coordinator that alone cannot reach etcd would also be replaced after 10 s instead of 3.

| Pause of etcd, s | 2 | 4, 4 | 5, 5 | 8, 8 | 15 |
|---|---|---|---|---|---|
| New terms, in both of two runs | 0 | 1, 1 | 1, 1 | 1, 1 | 1 |
| With the attempt, one run | 0 | 0, 0 | 0, 0 | 0, 0 | 1 |

A slow call is also sent again every 100 ms, which may slow etcd further; that was not measured.
