# The active coordinator of a large cluster exceeded its memory

- **Found by** a run of 1,000 nodes on one machine, where it reached 195 MiB with `--memory 128MiB`.
- **Reproduction.** 300 nodes of 128 MiB and 25 gateways on 6 or 7 shared cores, with a load, a flood and a burst from 25 processes. The coordinator peaked at 122 MiB.
  With the [heap sampler](../../docs/internals/benchmarks.md#memory-profiles) in every process the cores were more saturated, and it had 329 MiB live.
- **Causes.** Only the control state had a limit that follows `--memory`.

| Allocation | Measured | Change |
|---|---|---|
| Key samples of a placement | 44 of 61 MiB live, with a limit of 16 for 300 nodes and 49 for 1,000. The array doubled, and thinning copied it twice | Thinned in place, without doubling beyond the limit, which is at most an eighth of the memory |
| Proposals that wait for the event loop | About 290 of 329 MiB, for about 100,000 at 3 KiB each. The queue got 10 ms per pass of a loop whose passes took seconds, and kept those whose callers had left | Beyond a 32nd of the memory, the oldest run at once, or are dropped if their caller has left. Key samples count |
| Their source | By reading: after a placement, each of about 5,000 new replicas proposes its completion, and repeats that after each timeout | A node has its part of 1,024 such proposals at a time |
| The status document | By calculation, 9 MiB of JSON values for the 86 counters of 1,000 nodes, beside 3 MiB of text | One process at a time |
| Received frames | Limits of twice 32 MiB, whatever the memory | At most an eighth of it each |

- **Afterwards.** The same run without the sampler peaked at 95 MiB, without a takeover after the start. That is one run, on other shared cores. In [three runs of 1,000 nodes](slow-coordinators-depose-each-other.md#on-1000-nodes) it peaked at 111 to 113 MiB, against 190 to 205 for 0.9.0.
- **Cost.** With 1,000 nodes and coordinators of 128 MiB, a placement has about 200 samples per node instead of 384. In `PlacementTest` the fullest node then stays below 1.3 times the mean, against 1.2.
  Each of those nodes completes one copy per entry of the control log.
- **Tests.** `SamplesForThousandNodesFitTheMemoryOfASmallCoordinator`, `OldestRequestsRunAtOnceWhenTheWaitingOnesExceedTheirMemory`, `NodeProposesItsPartOfTheCompletedCopiesAtOnce`.
