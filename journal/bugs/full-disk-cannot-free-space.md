# A completely full disk could not free space

**Found by** independent tests of the storage core and of the guards, as the end state of [deletes](deletes-fill-the-disks.md) and
[inserts](inserts-admitted-by-mean-space.md) that filled the disks. Those no longer do, but another program can.

**How it showed.** With 0 bytes free, `drop-table` succeeded and freed nothing. The node applied no more rounds until space was freed from outside. Nothing was lost.

**Cause.** A node dropped a table only in the round of the drop, which it cannot reach while its memory is full and its flush waits for space. And
the dropped pages are released only after a commit to the manifest, which needs space itself.

**Fix.** A node that is low on space removes dropped tables from its tree and its log at once, since the earlier rounds skip their updates anyway. The file
`commit-reserve` holds space, which a commit that frees pages takes if the disk is full. The file is refilled afterwards.

**Cost.** 1/128 of `--memory` per node on disk, and at most a hundredth of the disk. Older versions ignore the file.

**Left.** The dropped table must free enough for the node's flush, which leaves up to 4% of the disk free. A disk that is already full at the first start of this version has no such file.

**Tests.** `FullDiskTest`, `test_drop_frees_space_on_a_completely_full_disk`.
