# A read error in the result spool ended the node

- **Found by** a campaign of the history checker (seed 961002). No row was wrong.
- **Cause.** Only a restart had a node's queries routed again, so the node exited when it could not read spooled rows, suspended
  queries or spilled queries. Documenting the exit was no fix.
- **Fix.** The control command `ReportLostQueries` routes the open queries of the node's keys again: those of one stream for the
  spool, and of all streams for a spill. Until it is applied, the node reports their rounds as unanswered.
- **Cost.** A new control command. The affected results are partly computed twice.
- **Tests.** `SpoolTest.UnreadableRowsAreComputedAgain`, `StreamThrottleTest.UnreadableQueriesHoldTheirRoundUntilTheyAreRepeated`,
  `QuerySpillTest`.
