# A killed writer's temporary parts kept an export from finishing

**Found.** By independent tests of backups. On a disk of 1.5 times the export, every `--resume` failed while
180 MB of hidden files stayed.

**Cause.** They were removed only once every range was complete.

**Fix.** A writer removes a range's temporary files before it writes that range.

**Cost.** One listing of the directory per range.

**Test.** `test_temporary_part_is_removed_before_its_range_is_written` in `test_export_safety.py`.
