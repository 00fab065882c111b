# Writers of one directory destroyed each other's files

**Found.** By independent tests of backups. `--overwrite` deleted the parts of a joining writer. A paused
writer of a finished export completed over the next one. A C++ and a Python writer of an empty table left a
manifest for the other's part. All exited with 0. By reading, `--overwrite` could also replace a part between
a restore's checksum and its upload.

**Cause.** Only the plan was locked, and it is absent or unlinked at the start and the end. Completing the
export needed no lock.

**Fix.** Starting an export needs an exclusive lock on the directory, and every writer and restore holds a
shared one. A claim on a range checks the plan's id, which also covers machines that do not share directory
locks. The writer that completes the export holds the claim on range 0.

**Cost.** A paused writer or a running restore makes `--overwrite` exit with 2, after a wait of 2 s.

**Test.** `test_writer_waits_while_the_directory_is_emptied`, the two tests after it, and
`test_export_is_not_overwritten_during_its_restore` in `test_export_safety.py`.

**Follow-up.** An independent test of this fix found that a restore hung under `flock DIR`, and ran out of
descriptors with about 1,000 directories. A restore now locks at most 256 directories and does not wait for a
lock. A writer gives up after a minute, so `flock DIR buftree export --resume` fails. See
`test_restore_needs_neither_the_lock_nor_a_descriptor_per_directory`.
