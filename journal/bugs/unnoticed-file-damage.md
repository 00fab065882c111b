# Damaged files counted as a complete copy

- **Found by** an independent test of the storage core.
- **Symptom.** With a truncated `tree-data`, or a flipped bit in a running node's manifest, `status` was healthy. The next
  tolerated fault then lost the table.
- **Cause.** The start never compared the data file with the manifest, and the scrub read only blocks and segments, through files
  that were already open.
- **Fix.** The start marks the granules beyond the file's end as damaged, and the node stays `joining` until it has reported them.
  It then verifies all blocks, and `status` is not healthy until that ends. New writes make a truncated file look whole, so a
  checkpoint records unrepaired damage, and the next start verifies all blocks too.
  The scrub opens the manifest by name and verifies it, and a snapshot replaces a bad one. It also notices a removed log file
  or data file.
- **Rejected.** Setting the whole tree aside for a truncated file, which would give up its intact blocks.
- **Cost.** One read of the manifest per scrub interval, during which no commit starts. Not measured.
- **Tests.** `ScrubTest`, `DataDirectoryTest.TruncatedTreeIsRefilledBeforeTheClusterIsFullyReplicated`,
  `SegmentLogTest.SegmentOfARemovedFileFailsVerification`.
