# An outdated block passed its checksum

- **Found by** an independent test of the storage core, which put an older `tree-data` under a current manifest.
- **Symptom.** Lookups and exports returned overwritten values, and the scrub passed.
- **Cause.** A checksum covered only its block. Pages are reused, so any earlier block at the same offset was valid.
- **Fix.** Each extent has a write number, which the manifest stores and which masks its checksums. Numbers increase, and each
  start skips a random count, because a crashed process may have used the next ones. A start verifies the four extents with
  the highest numbers, which an older file cannot have.
- **Cost.** 8 bytes per extent, and up to four reads at a start. The manifest has a new field; the block layout is unchanged.
- **Extents of 0.1.0 and 0.2.0** have no write number; see `outdated-released-block.md`.
- **Tests.** `OutdatedBlockTest`, `ScrubTest.StartFindsAnOutdatedDataFile`.
