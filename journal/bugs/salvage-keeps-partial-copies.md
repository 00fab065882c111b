# After a salvage, a replica kept what it had copied from the lost source

**Found by** an independent test of the operator's tools.

**How it showed.** With three copies, two nodes were refilled from the third, which was lost when one of them had a part of a shard. After `--salvage` on the other,
`status` was ready, but two exports of one sequence number differed in 91,179 keys, in 2 of 2 runs.

**Cause.** A salvaged `CompleteBackfill` discarded only the complete replicas. An incomplete one kept its backfill round, so it added the salvaged copy to the lost source's versions.

**Fix.** A salvage sets the new field `restarts_backfills`, with which the same entry restarts every other replica's backfill. Older entries lack the field and keep their meaning.

**Alternatives.** A new version of the control log would have ruled out a rolling upgrade from 0.3.1. Suspending the other backfills with existing commands is not atomic: two nodes
that salvage one shard could suspend each other, and neither would complete.

**Test.** `SalvageTest.PartialCopyFromTheLostSourceIsDiscarded`, whose two exports differed without the fix. Its first version passed, because each of its shards was copied in one response.

**Cost.** Older builds ignore the field, so an upgrade must be complete before `--salvage` is used.
