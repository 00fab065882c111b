# A restart forgot that a released data file is outdated

- **Found by** an independent review of the fix of `outdated-released-block.md`; confirmed on a simulated disk.
- **Symptom.** After a restart, old values were served until the contradicting block was read again. If that block's keys had been dropped
  meanwhile, the migration succeeded, and stored the checksums of the outdated blocks.
- **Cause.** The failure of the migration was not stored, so that the current file would work if it returned.
- **Fix.** The manifest's checkpoint records the offset of that granule. A start repeats the migration only if the extent there has no write
  number and is intact.
- **Cost.** One optional field, which 0.3.0 ignores, and one snapshot at each such start. Once that extent has been released, the current file is
  refused too, and the other old extents must come from another replica.
- **Tests.** `UnnumberedExtentTest.OutdatedFileIsRefusedImmediatelyAfterARestart` and `OutdatedFileStaysRefusedWithoutTheExtentThatRevealedIt`.
