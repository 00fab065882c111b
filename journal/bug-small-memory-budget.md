# Open: a node can exceed a `--memory` of 64 MiB

**Found by** the history checker, whose nodes reached 76 to 93 MiB under faults or with 200 IOPS, and by an independent test
of the engine. Without a fault, records near 1 MiB and whole-table ranges took nodes to 70 and 80 MiB in two runs.

**Cause, by reading.** At 64 MiB the shares divide 28 MiB, and several are smaller than one such record. Each must still admit one
to make progress: per cursor of a pass, per cache, per transfer and in the outbox. No heap profile has confirmed which dominates.

**Not fixed, and not attempted.** One reported trigger no longer shows: 10,000 unconfirmed results left every process
within 57 MiB. The runs under faults, and a table of 30 times the budget, were not repeated.

**Test.** `test_largest_records_stay_within_small_memory`, expected to fail.
