# An outdated block of 0.1.0 or 0.2.0 passed its checksum

- **Found by** an independent test of the storage fixes, as what `bug-outdated-block.md` had left.
- **Symptom.** With blocks of a 0.2.0 directory overwritten by others of equal size, an export succeeded with about 131,000 to
  152,000 of 230,955 rows.
- **Cause.** Those extents have no write number, so nothing tied a block to its position until a merge rewrote it.
- **Fix.** Three parts, because a manifest of version 1 has only each granule's size, first key and stamps.
  - The first read of such a granule compares it with the index, and records a checksum that all later reads compare.
  - The scrubber reads all of them once after the upgrade, and a snapshot stores the checksums. An older file then fails everywhere.
  - Until then, an earlier leaf with the same keys and sizes matches the index. So one granule that is cut off, is no sequence of
    blocks or contradicts the index makes all those extents damaged. Nothing is stored, so the right file works at the next start.
- **Rejected.** Rewriting the old extents: it writes the whole tree, and certifies no more. Verifying them before the node joins:
  hours for a large disk.
- **Cost.** One background read of the old extents, up to 16 reads at a start before it has ended, 4 bytes per old granule, and one
  more hash per read of one. During the migration, a truncated file or a zeroed block header has all old extents copied again,
  and blocks them if they are the last copy. Speed was not measured.
- **No fix is possible within the directory** for a file that was replaced before the migration ended and in which every block matches the index, as with
  leaves whose values alone differ. Both histories give the same manifest, as `WriteLeaves` in the test shows. If only some blocks
  differ, the others can be read until the start, a reader or the scrubber has met one of those. A comparison of the replicas'
  records could show a difference, but not which is right; it was not attempted.
- **Tests.** `UnnumberedExtentTest`, and `test_released_block_at_another_offset_is_not_served` in `tests/cluster/test_upgrade.py`.
