# The quick run settled at a random fraction of the peak

**Symptom.** `858e7a5` gave 101,400, 136,400 and 162,200 operations/s per node, the last over a bound, against 144,700 to 153,900 for `6aaa532`.
With parity it gave 56,900 to 67,400. The low runs had low delays.

**Cause.** The history keeps a batch from being merged for 30 s. The quick run's load takes about as long, so the nodes could be idle with most of it still
in their buffers, and the drain took 2 s without writes for its end. In one timeline, 1,456 of 1,752 MiB were buffered then. Three seconds into a flood of
7,000 operations/s per node, the merge debt was 132%. The search took that for overload, and afterwards rose by only 4% per second. Its estimate was
57,000 per node, and four trials can add only 57%. Parity loads in 25 s instead of 29 s, so less of its load had expired, and its debt reached 536%.

The timelines of the original runs were not kept. The cause was reproduced on 4 nodes, with copies and with parity.

## Changes

Each row is one quick run with `--nodes 4 --batch-size 50000`, on a memory file system and 4 to 6 cores of its own, of a machine that was otherwise busy.
Each build includes the changes above it. All runs were within both bounds, and none had a mismatch.

| Change | Search's estimate | Operations/s per node | Result delay p99, s | Longest cycle over the bound, mean |
|---|---|---|---|---|
| The drain waits for the history | 160,800 | 160,800 | 23.0 | 0.71 |
| The same, with parity | 153,900 | 153,900 | 22.4 | 0.67 |
| The growth resumes when the average doubles without overload. A wait for the sweep counts as overload. Steps of the trials follow the cycle, instead of 12% up and 15% down | 143,500 | 143,500 | 22.8 | 0.64 |
| Trials aim at a cycle of 0.70, with one last step | 164,800 | 164,700 | 24.3 | 0.71 |
| | 152,300 | 152,300 | 22.2 | 0.65 |
| The estimate is 85% of the throughput instead of 90%, and the aim 0.69 | 146,200 | 157,800 | 21.1 | 0.65 |
| | 128,900 | 128,900 | 18.9 | |
| The same, with parity and batches of 100,000 | 173,400 | 108,600 | 20.2 | |

The last two rows caused two more changes, which have no run on a quiet machine here.

- At 128,900, one second with a result delay of 24.2 s ended the increases. A trial that is held may now always raise the rate.
- At 108,600, the first trial was overloaded and left 6 s of batches waiting. Paced commits had not drained them two trials later, at 145,000. Half the rate is now
  offered until they have.

The estimate varies by 25%, because the search has only three bounds, of which the first two fill the buffers. The cycle is a weak correction: it rises by about 0.7%
per percent of the rate, and a trial's mean varies by about 3%. So compare commits by several runs, or at a fixed rate.

## Wrong guesses

- That the pacer or the smaller limit of the backlog caused the low runs. The reproduced ones had no backlog and prompt acknowledgements, and no commit waited in a standard flood at 170,000.
  The pacer does [admit too little after an overload](../commit-pacing.md#near-the-peak).
- That parity had reached the cap on requests. It had at most 140 reads and 111 writes per second of 200 each.
- That the cycle rises faster than the rate. That made the trials stop at 143,500.

## Tests

`OverloadFarBelowTheCapacityDoesNotLowerTheEstimate`, `EndsJustBelowAPeakThatOnlyTheCycleShows` and `OneLateSecondDoesNotEndTheIncreases`.
The two waits, for the history and for the queues, have no automatic test.
