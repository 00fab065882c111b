# Open: results are late under overload

**Found by** a measurement of 0.2.0 at its published rate, which it did not sustain: results took 495 s. Late results held the
horizon, and the old versions made results later still.

**State.** [Admission](../../docs/internals/tree.md#admitting-updates) has since been rewritten. With a development build of 0.3.0, 150% of
the rate gave results after 1.4 times `--result-deadline`, and they recovered ([the run](../scale.md#overload-and-small-batches-on-16-nodes-before-030)).
The deadline is still missed: two nodes with disks of 8 MiB/s and a deadline of 3 s, offered 180,000 operations/s on a busy
machine, returned results 24 s after their acknowledgement. Every row was right. A [lost host](../host-loss.md) has the same effect
on a cluster near its peak rate.

**Cause, by reading.** Commits waited for a backlog that was measured in bytes, not in the time that the nodes need for it,
and a result waits for all earlier batches.

**Reduced, not fixed.** Commits are now [paced by the nodes' rates](../commit-pacing.md), and the backlog is counted in time. A sudden
overload is still admitted for about one cycle of the sweep before that shows it.

**Test.** `test_overload_delays_commits_and_not_results`, expected to fail.
