# The last copy of a block stayed blocked after its read error had passed

- **Found by** reading the code during the fix of `damaged-region.md`, and then shown on real processes.
- **Symptom.** With one copy, a sector failed with EIO until `status` counted a damaged shard, and was then readable again. An export
  did not end until the node was restarted.
- **Cause.** Only a drop of the keys cleared the tree's damage, and only a registration or a new copy cleared the directory's mark.
- **Fix.** The scrubber reads damaged blocks again after 5 s, and then at intervals that double up to 2 minutes. Keys whose blocks all
  pass are served again, with the queries that waited for them. The node has the mark of each shard without damage removed.
- **Rejected.** Registering again, as a restart does. The control log assumes that a node which registers is not completing backfills.
- **Cost.** Background reads of blocks that stay damaged, and one field in `ReportDamage`.
- **Tests.** `TreeReadErrorTest.BlockedQueriesAreAnsweredOnceTheErrorHasPassed`, `LastCopyTest.DamagedRangeIsServedOnceItIsReadableAgain`,
  `ResultIsolationTest.DamagedLastCopyDelaysOnlyTheBatchesThatNeedIt`.
