# Open: a completely full disk cannot free space

**Found by** independent tests of the storage core and of the guards, as the end state of [deletes](bug-deletes-fill-the-disks.md) and
[inserts](bug-inserts-admitted-by-mean-space.md) that filled the disks. Those no longer do, but another program can, and so could 0.2.0.

**How it shows.** With 0 bytes free, `drop-table` succeeds and frees nothing. The node applies no more rounds until space is freed from outside. Nothing is lost.

**Cause.** A drop becomes durable only with the checkpoint of its round, which needs a flush of all updates in memory. The dropped pages are released only after that commit.

**Not attempted yet.** A table id is never used again, so a dropped table's pages could be released by a manifest edit of their own, without a flush. That edit needs a
page of the manifest that is allocated in advance, and the control backup must include the drop first.

**Test.** `test_drop_frees_space_on_a_completely_full_disk`, which is expected to fail.
