# The quick run settled at a random fraction of the peak

**Symptom.** `858e7a5` gave 101,400, 136,400 and 162,200 operations/s per node, the last over a bound, against 144,700 to 153,900 for `6aaa532`.
With parity it gave 56,900 to 67,400. The low runs had low delays.

**Cause.** The history keeps a batch from being merged for 30 s. The quick run's load takes about as long, so the nodes could be idle with most of it still
in their buffers, and the drain took 2 s without writes for its end. In one timeline, 1,456 of 1,752 MiB were buffered then. Three seconds into a flood of
7,000 operations/s per node, the merge debt was 132%. The search took that for overload, and afterwards rose by only 4% per second. Its estimate was
57,000 per node, and four trials can add only 57%. Parity loads in 25 s instead of 29 s, so less of its load had expired, and its debt reached 536%.

**Fix.**

- The drain waits for the history.
- The search resumes its exponential growth when its average has doubled without overload, whatever caused the earlier signal.
- A commit that waits for the sweep counts as overload. The search predated that reason.
- The trials' steps were 12% up and 15% down, which is more than the distance between a good result and a missed bound. They now follow the sweep's cycle.

**Wrong guesses.** That the search had misread the pacer's backpressure or the smaller limit of the backlog, and that parity had reached the cap on requests.

**Tests.** `OverloadFarBelowTheCapacityDoesNotLowerTheEstimate` and `EndsJustBelowAPeakThatOnlyTheCycleShows`.
