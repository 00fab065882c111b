# A released export returned the rows of later batches

- **Found by** an independent test of the results and exports.
- **Symptom.** A table had an older snapshot and an open export, whose gateway was cut off from the coordinators. After `release-pins` and the refill of a node, the
  export succeeded with 40,000 of 40,000 rows from a later batch.
- **Cause.** A backfill brings only the versions that some pin needs, and the target's horizon returns to the oldest pin. Its tree therefore accepted every stamp in the gap. Only
  the gateway's view, which may be outdated, said that the pin had ended.
- **Fix.** The node checks each read against its own control state, which is at least as new as the entry that made its copy complete. Below the common horizon, or below
  what [a salvage](salvage-serves-later-rows.md) has left, it serves only a stamp that an export pins or a layout change copies. Its refusal makes the gateway refresh its view.
- **Rejected.** Checking the published gaps: the state lists only the 8 largest of a table.
- **Cost.** Each read below the common horizon visits the list of exports.
- **Test.** `PinnedRangeServerTest`.
