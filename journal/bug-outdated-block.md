# An outdated block passed its checksum

- **Found by** an independent test of the storage core, which put an older `tree-data` under a current manifest.
- **Symptom.** Lookups and exports returned overwritten values, and the scrub passed.
- **Cause.** A checksum covered only its block. Pages are reused, so any earlier block at the same offset was valid.
- **Fix.** Each extent has a write number, which the manifest stores and which masks its checksums. Numbers increase, and each
  start skips a random count, because a crashed process may have used the next ones. A start verifies the four extents with
  the highest numbers, which an older file cannot have.
- **Cost.** 8 bytes per extent, and up to four reads at a start. The manifest has a new field; the block layout is unchanged.
- **Left.** Extents of 0.1.0 and 0.2.0 have the number 0 until a merge rewrites them, so one of their blocks can still pass for
  another that those versions wrote. `tests/cluster/test_known_issues_upgrade.py` shows it. The fixture has no older `tree-data`, so the
  test overwrites blocks with others of equal size. The export then succeeds with about 131,000 to 152,000 of 230,955 rows; it is complete if a bit
  of the same blocks is flipped instead.
- **Tests.** `OutdatedBlockTest`, `ScrubTest.StartFindsAnOutdatedDataFile`.
