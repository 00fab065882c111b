# After a recovery, a takeover made `export --at` refuse recent sequence numbers

**Found by** an independent test of the recovery.

**Cause.** A recovery skips a million table ids. If no table had ever been dropped, the next term took that
gap for drops by an earlier release, and raised the first exportable sequence number of newer tables.

**Fix.** The recovery sets `last_drop_sequence`, which marks the state as needing no such derivation.

**Cost.** None known.

**Test.** `ControlRecoveryTest.TakeoverAfterARecoveryKeepsTheSequencesOfANewTableExportable`.
