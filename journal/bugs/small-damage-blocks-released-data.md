# A small damaged region blocked all of a node's data from before the upgrade

- **Found by** an independent test of the fix of `outdated-released-block.md`, which had caused it.
- **Symptom.** With 64 KiB of zeros in the `tree-data` of each replica of a 0.2.0 cluster, no lookup was answered, also after a restart.
- **Cause.** The migration took a destroyed block header or a truncation as evidence of an outdated file, and marked all old extents.
- **Fix.** Only a block with a valid checksum that contradicts its index is such evidence. Other errors damage their granules alone.
- **Cost.** An older file that differs from the index only by missing pages is not recognized as outdated during the migration.
- **Test.** `UnnumberedExtentTest.ZeroedAndTruncatedPagesDamageOnlyTheirGranules`.
