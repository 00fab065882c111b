# Liveness apart from work

A coordinator that was short of CPU time was deposed, and its successor met the same load. Calls
timed out after 500 ms and were repeated; aggregators then refused their members, which called all three
coordinators; reports that an aggregator had acknowledged were dropped, so nodes were declared down.
Timeouts grew with the cluster, up to 7 times, which postponed that and made a 2 s pause visible.
The tests missed it because simulated processes took no CPU time.
[The manual](../docs/internals/architecture.md#failure-detection) has today's rules.

## Real processes

`taskset -c 4-6 scripts/measure-starved-cluster`: 100 nodes on 3 cores insert and delete a burst of 5
million. The machine had a load average of 35 to 220, and other jobs used those cores at times. Each row
adds to the one above. No node was declared down in any run, and the backlog drained in all. Every run was
ended by the script's timeout, before the benchmark's final report; the rows checked until then had no mismatch.
The longest acknowledgement among the progress lines, one per 10 s, was 10.1 s in the first run, and 4.6 s and 0.2 s in the last two.

| Variant | Terms, one run each |
|---|---|
| `31088c8` | 21 |
| Calls wait while the peer is alive; failure detector; load shedding; the network thread answers probes | 6 |
| A standby allows 6 times its own recent timer lag | 2 |
| A thread that only sends heartbeats to the other coordinators | 1 |
| `c6ed8d5`, which also has the new exchange and placement; two runs | 1, 1 |

At 0.3.0, three of three runs on 3 shared cores ended in 84 to 92 s, with one term, no node down and no mismatch. The burst was
acknowledged in 9 to 11 s and applied in 20 to 21 s, and nodes peaked at 47 MiB. The load average was about 100 on 32 cores.

At `f21e2da`, with busier cores, the same command had given 19 and 25 terms, 93 and 188 nodes down, and a stalled burst.

Wrong guesses:

- **Probes that the event loop answers would do.** In the simulator they left 4 takeovers. At 1,000 nodes a status
  document or a snapshot also occupies the loop for much of the 300 ms.
- **The network thread would do.** It carries all traffic, so it uses up its fair share of a core and waits as others
  do. One standby heard nothing for 3 s while its own timers were on time. That explanation is inferred from the logs, not
  from a profile. The heartbeat thread sends 40 frames per second.
- **Two short calls instead of one long one would guard against the standby's own pause.** The second call
  tolerated only 56 ms of latency. Measuring the lag covers both cases.

## Simulator

`simulate_scale --nodes 100 --memory 64MiB --nodes-per-gateway 20 --nodes-per-client 5 --rate 100
--batch-size 5000 --shared-cores 3 --phases flood,burst --seconds 3`, during the burst:

| Variant | Takeovers | Longest acknowledgement |
|---|---|---|
| `f0ce677` | 11 | 13 s |
| Calls wait, failure detector and load shedding, with probes answered by the event loop | 4 | 3.5 s |
| And probes answered beside the event loop; also with the placement and directory of `c742e7c` | 0 | 2.4 s |

The simulator answers a coordinator's probes at no cost, which stands for both threads.

Pauses of 2 s on 1,000 simulated nodes, with `--nodes 1000 --rate 200 --batch-size 5000 --phases flood,pauses
--seconds 1 --warmup-seconds 1`. No node was declared down.

| Paused | Nothing | Node | Aggregator | Coordinator |
|---|---|---|---|---|
| Longest acknowledgement, s | 0.40 | 0.41 | 0.41 | 0.91 |

## Mass failure

| Option | Finding |
|---|---|
| 10 timeouts whenever many hosts are late | After the loss of all disks, no range was reported unreachable within 30 s, which a test caught |
| **3 timeouts, or 10 while late reports keep arriving** | Hosts that have failed send nothing, and overloaded ones are late by turns. The real runs had up to all 25 hosts late at once |

The second option's cost is 9 s instead of 3 s before batches for a lost range are refused.

## The coordinator's own work

These went in together, and were not measured apart.

| Cost | Change |
|---|---|
| A waiting commit was deferred after 200 ms and sent again; each entry woke all waiters, and each deferral searched the list | It is held for 5 s, and woken once |
| Each entry recomputed the round's size, a pass over all nodes, once per node | Once per entry |
| Each entry scanned all shards for the closed round | The scan stops at the first shard that keeps the round open, and resumes there. No index has to follow the directory |
| A document per `status` request | Requests share the next document. A cache would have returned a state from before the request |
| Every node offered its control backup directly whenever the log paused for a second | Only while its requests for entries fail |
| Failed calls were repeated after a delay that depended on the cluster's size | After a quarter of the time for which they have failed, between 20 ms and 1 s |

Not built: reporting to both aggregators, which doubles the reports to save 400 ms; and a stall timeout
that doubles with each term, since no run came near 10 s without an entry.

## A call that waits for a paused coordinator alone

`PauseOfAnyProcessDelaysACommitByLessThanASecond` failed after an unrelated change had shifted its timing. Over 30 seeds,
3 of 90 pauses of a coordinator cost 1.03 to 1.07 s, and the others 0.55 s. A call that began just before the takeover
was refused by both standbys, and then waited its whole 500 ms for the paused one. Once another peer has refused a call, a
peer that was silent before it now has 300 ms, the time for one probe. Over 300 pauses the longest took 0.83 s, but 22% took about 0.8 s.

## A standby that would be no faster

"No run came near 10 s without an entry" [was wrong](bugs/slow-coordinators-depose-each-other.md) for 1,000 nodes on 32 cores, and the standby's timer lag understated the active coordinator's delays about 30-fold.

| Option | Finding |
|---|---|
| No takeover while etcd shows new entries | A coordinator that reaches etcd but no other process would never be replaced. A killed one also leaves an entry that the standbys have not seen |
| Timeouts that double with each term | Ends a cycle, but only after several takeovers |
| The thread's waiting time over its running time, from `schedstat` | A thread that runs for 50 µs per wake-up shows a large ratio on a machine that is only half busy |
| **A busy loop of 15 ms of CPU time, or 300 ms, when a timeout expires** | Measures what the standby would get as the active coordinator. It needs no message, and costs nothing while the active one answers |

Only the last was built; the others are from reasoning. A coordinator on a starved machine is still replaced by one on an idle machine.
