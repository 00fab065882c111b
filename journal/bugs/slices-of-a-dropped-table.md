# An export lacked acknowledged rows of a striped table that was dropped

**Found by** an independent test of the core, which read how holders decode segments.

**How it showed.** An export waited for a batch that the replicas had not fetched yet. The replicas and the export's gateway lost contact with the coordinators,
the table was dropped, and the replicas reached the log holders again. The export exited with 0, and had 60,000 of its sequence's 60,100 rows, in 4 of 4 runs.

**Cause.** A drop erases the table's stripings while its rounds are still retained. A holder that knew of the drop decoded the segment without them, so the slice
of every stripe was empty. A replica that did not know of it finished the round, and served the export. Holders also answered with an empty slice for any segment that
their own state had released, which relied on the caller knowing as much.

**Fix.** `SliceServer::FindSources` refuses an item whose table is dropped or whose segment is released, and leaves it out if it is not a request's first. The caller
already skips such items once its own control state shows them obsolete, and until then it retries. Keeping the stripings until the rounds are durable
would have changed a transition, and so the control log's version.

**Test.** `CutOffReplicasTest.ExportOfADroppedTableDoesNotOmitTheLastBatch` exported 2,000 of 2,100 rows without the fix.

**Cost.** A fetch that races with a drop or a cancellation is repeated after 50 ms. This was not measured.
