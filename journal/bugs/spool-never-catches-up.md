# A node that had spooled results never caught up

Found by the flood on [1,000 nodes](../many-machines.md).

**Symptom.** The results of 110 clients ended up to 4 minutes after all queries had been answered, and `status` showed a result delay of 0.

**Cause.** The node spooled all 250 streams when its own deliveries were slow, and read each chunk of about 13 KB back with its own request.
`status` counted only unanswered rounds.

**Fix.** See [Reading the spool back](../spool-reads.md).

**Tests.** `SpoolTest.RowsOfHundredsOfStreamsAreReadBackInLargeRequests`, `LatencyOfAllStreamsSlowsTheSweepInsteadOfSpoolingRows` and
`StatusCountsRowsThatWaitForTheDiskButNotForTheClient`. The earlier expected failure with 32 streams now counts only the spool's reads; a fifth of the bytes that it had counted were other reads.
