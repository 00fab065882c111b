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
  asserts, and missing pages look like any other damage.
- **Tests.** `UnnumberedExtentTest`, and `test_released_block_at_another_offset_is_not_served` in `tests/cluster/test_upgrade.py`.

## Comparing the replicas

Only another replica can reveal such a leaf, and it cannot tell which of the two is current.

- **Fix.** The keys that old extents span are *uncompared*. The manifest lists them, so merges and restarts change nothing. Their queries wait as for damage,
  and exports and backfills are refused. `ReplicaComparer` asks another replica for a digest of each 16 MiB, and releases the keys if its own is equal.
- **The digest** covers what any reader between the horizon and the applied stamp sees. Replicas merge at different times, so their blocks and histories differ.
  One snapshot is not enough: an unconfirmed query can read a version that has since been overwritten. The caller's horizon is held while its keys are
  uncompared, and the other node's during its scan.
- **The operator's choice** needs no new command. A replica that is the only complete one is released, so it suffices to empty the outdated node's directory,
  or to drain that node while it is down. An option to trust one node was rejected: given to both, it would serve two different copies.
- **Rejected.** Serving during the comparison, or once the other node has timed out: both can answer wrongly. Discarding a copy that differs from one
  without old extents: 0.3.x may have merged outdated blocks into the latter.
- **Cost.** Once, each replica is read for its own digest and for the other node's, and queries wait until their keys are reached; updates do not. That is the delay
  rejected above, accepted now that it prevents a wrong answer. Speed was not measured.
- **Limit.** Nothing can detect it if no other replica is left, if two replicas are outdated alike, or for keys that a version 0.3.x has copied from the outdated
  replica. Keys outside the remaining old extents are compared since [a later fix](outdated-block-after-a-merge.md).
- **Tests.** `test_differing_replicas_are_not_served_until_one_is_removed` and `test_export_of_differing_replicas_fails`.

## The current file after the migration of an outdated one (open)

The migration stores the checksums of whichever file it finds. If that was the outdated one, the current file counts as damaged when it is put back; `CurrentFileIsReadAfterTheMigrationOfAnOutdatedOne` shows it.
The tree cannot tell that from `OutdatedFileWithTheSameIndexIsRefusedAfterTheMigration`, in which the files come in the other order: both start from the same manifest, and see one file with valid blocks and then another.
Storing the checksums only after the comparison of replicas would accept the second file in both cases. If the other replica is then lost, the keys are released without a comparison, so this would turn
a refusal, which a refill repairs, into a wrong answer. A prototype that stored no checksums read the current file in the first test, and the outdated one in the second. It was reverted.
