# `export --overwrite` gave up the last backup of an unreachable table

**Found.** By independent tests of backups. With all replicas down, the nightly job failed and left no export
in its directory.

**Cause.** Pinning succeeds for unreachable ranges, and the earlier export was removed before any row was
read.

**Fix.** The earlier export stays in `_replaced` until the new one is complete, and the errors of `export` and
`submit` now say so. If the cluster reports unreachable ranges, the first rows of every range are read before
anything is moved.

**Cost.** One `status` call and one read per `--overwrite`.

**Test.** `test_overwrite_keeps_the_export_of_an_unreachable_table` in `test_export_safety.py`.
