# An outdated block of 0.1.0 or 0.2.0 passed its checksum

- **Found by** an independent test of the storage fixes, as what `outdated-block.md` had left.
- **Symptom.** With blocks of a 0.2.0 directory overwritten by others of equal size, an export succeeded with about 131,000 to
  152,000 of 230,955 rows.
- **Cause.** Those extents have no write number, so nothing tied a block to its position until a merge rewrote it.
- **Fix.** Three parts, because a manifest of version 1 has only each granule's size, first key and stamps.
  - The first read of such a granule compares it with the index, and records a checksum that all later reads compare.
  - The scrubber reads all of them once after the upgrade, and a snapshot stores the checksums. An older file then fails everywhere.
  - Until then, an earlier leaf with the same keys and sizes matches the index. So one valid block that contradicts the index
    makes all those extents damaged. The right file works at the next start; see `restart-forgets-outdated-file.md`.
- **Undone.** At first a truncation or a zeroed block header had that effect too; see `small-damage-blocks-released-data.md`.
- **Rejected.** Rewriting the old extents: it writes the whole tree, and certifies no more. Verifying them before the node joins:
  hours for a large disk.
- **Cost.** One background read of the old extents, up to 16 reads at a start before it has ended, 4 bytes per old granule, and one
  more hash per read of one. Speed was not measured.
- **No fix is possible within the directory** for a file that was replaced before the migration ended and in which no valid block
  contradicts the index. An earlier leaf whose values alone differ then passes: both histories give the same manifest, as the test's fixture
  asserts, and missing pages look like any other damage. Such a leaf can also be read until a contradiction has been met. A comparison
  of the replicas' records could show a difference, but not which is right; it was not attempted.
- **Expected failure.** `UnnumberedExtentTest.OneMissingExtentMakesAllOthersDamagedUntilTheCurrentFileReturns` has such a file: an earlier one with one
  zeroed extent. With the two histories exchanged, it is the current file with zeroed pages, which must be served. The migration
  stores its checksums, so the current file is then refused.
- **Tests.** `UnnumberedExtentTest`, and `test_released_block_at_another_offset_is_not_served` in `tests/cluster/test_upgrade.py`.
