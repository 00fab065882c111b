# A backfill continued another backfill's scan

- **Found by** independent tests of the control plane, with nodes that restarted empty during a striping.
- **Symptom.** A replica counted as complete and lacked rows. Ranges and exports succeeded without them.
- **Cause.** A source keeps a scan under the request that would continue it, and that key omitted `min_round`. The copies of a
  layout change have stamp 0, so two backfills had the same `end_stamp`, and the later one took over the earlier snapshot.
- **Fix.** `min_round` is part of the key.
- **Cost.** Two backfills that start in different rounds no longer share a scan. Not measured.
- **Test.** `RangeServerTest.LaterBackfillDoesNotContinueAnEarlierSnapshot`.
