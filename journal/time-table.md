# Recording where the time goes

The runs on [many machines](many-machines.md) left questions that their reports could not answer: which superstep a slow round waited for, which
clients were last in the export, and which rate 1,000 nodes sustain. Stolen CPU time was sampled by hand. [Benchmarks](../docs/internals/benchmarks.md#where-the-time-goes)
describes the recording that replaces that. It was tried only with 4 and 12 nodes on an overloaded machine, so there are no figures here.

| Need | Chosen | Rejected, and why |
|---|---|---|
| A node's waits | The existing counters. The wait for the next round is the time that no round takes | A timer for fetches: they overlap each other and the insertions, so it would nearly equal the round's |
| Supersteps | The count and total time of a node's calls, and of a relay's | A trace per round, which grows with nodes times rounds |
| A round's tail | The coordinator counts each node's report once per round | `applied_round` in `status`, whose samples are several rounds apart |
| Waits of commits | The share of samples with each `commit_wait_reason` | Timers per reason. They would be exact, where a sample also counts the 2 s after a wait |
| Clients' times | Each process writes its own file | Adding them to the first process's report, which needs every client to survive |
| Several rates | Steps within one flood | One flood per rate on a kept table, which adds up to 1.25 bounds for the last results to each |

Two first attempts were wrong. A round's limit was counted from the disks' caps, and exceeded the measured time: a round only fills memory, so its limit is CPU time.
And CPU time per applied byte called one machine 72 times slower during an export, in which almost nothing is applied. It now divides by the exported bytes there.

The cost of the new counters was not measured. They add two additions per fetch, a pass over the nodes per planned round, and one step per node and round on the coordinator.
