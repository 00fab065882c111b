# Aggregates of many windows repeated their whole batch, and `status` showed no delay

- **Found by** two independent tests of 0.7.0: one window per transaction of a busy merchant, and 1,000 windows with `count_distinct`.
- **Symptom.** 100,000 windows took 4 to 6 s of CPU time, and 800,000 took 160 to 570 s. `late_batch_count` stayed 0. The results were exact.
- **Cause.** The gateway evicts the parts that exceed its memory, and then subscribed to the whole batch again. So *k* passes ran every query *k* times.
  Each pass was a new subscription, and `status` counts from the start of that.
- **Fix.** A repetition names an interval of `op_index` values. The planner routes only the segments that overlap it, and nodes take only its queries.
  It starts at the first evicted query, and has a quarter more unanswered operations than have fitted, but at least a quarter of the previous pass's; it doubles after a pass without an eviction.
  The subscription keeps the time of the one that it replaces.
- **Exactness.** The batch still completes only with as many rows as queries. If some are missing after the last interval, the whole batch runs again. The combiner ignores the parts of queries
  outside the interval, which could lack entries that it dropped earlier.
- **Rejected.** Finishing a query as soon as its intervals cover it would often need no second pass. But the cells for `count_distinct` follow the intervals, and only the batch's completion shows that none is missing.
- **Cost.** A field in subscriptions, from control log version 9. The number of passes is about the same, and under a flood each takes a cycle of the sweep.
- **Tests.** `RepeatedAggregatesTest`. It replaces an expected failure that allowed one repetition, which no gateway with bounded memory can promise.

## The case that showed it

One run each, on a machine with a load average above 200:

| Windows | Repetitions | CPU time of nodes and gateway, s |
|---|---|---|
| 100,000 | 2 | 5.0 |
| 800,000 | 19 | 75 |

## What remains

Eight times the windows still take 15 times the CPU time, instead of 30 to 100. That is on the nodes: a pass has memory for some thousands of open windows, puts the others back, and a further pass reads their records again.
In a profile of the larger batch, its first pass took 14 of 36 s, and no function over a tenth of the time.

A window needs no memory between its two ends if its aggregates are differences of running totals. That holds for counts and sums, but only of windows that see the same versions, and not for the other functions. It was not built.
`WindowIssueTest` is the expected failure.
