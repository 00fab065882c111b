# An upgrade replayed old control entries under new rules

**Found by** an independent test of backup and upgrade.

**How it showed.** After the upgrade from 0.1.0, an export lacked up to 134 acknowledged rows, or no round closed again.
It took a partition during a repair, or an outage beside an empty table, in the part of the log after its last snapshot.

**Cause.** 0.2.0 changed two transitions for all entries: it ignored a `CompleteBackfill` from a node that is down, and
applied a `SetReplicas` for an empty table with a node that is not up. Either changes whether the next `PlanRound` makes a
round. All later rounds then had other numbers than the nodes' checkpoints knew, and nodes skipped one, or waited for one for ever.

**Fix.**

- Both transitions follow the entry's version.
- Reading the diffs had missed those two, so a test now compares. `tests/control/record_control_log.cc` compiles against
  each release, and records random logs with that release's outcomes and snapshots. The current rules must reproduce them,
  from the start and from each snapshot. One run of 300 logs of version 1 and 1,500 of version 2, with 600 entries each,
  found no third changed rule. 20 of each are fixtures.
- A round names the stamp at which it starts. A node whose checkpoint ended at another stamp exits, instead of skipping updates.

The comparison ignores two differences that it found: when a complete subscription of an ended stream is erased, and the
counter that tells gateways to look at their subscriptions. Both already differ between a replay and a start from a snapshot.

**Limit.** A log that 0.2.0 has continued after replaying such a 0.1.0 entry wrongly cannot be replayed both ways. If it has no
snapshot since, the nodes' check stops them. Rows that such an upgrade has lost are not brought back.

**Cost.** One integer per round in the control state and its messages.

**Tests.** `ReplayTest.EntriesHaveTheirOriginalEffects`, which fails for version 1 without either rule, and
`ReplayMismatchTest.NodesStopIfTheReplayedRoundsAreNotTheOnesThatTheyApplied`.
