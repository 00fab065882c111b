# A restore took unfinished exports in partition directories

**Found.** By an independent test of recovery. With exports in `backup/day=N`, one of them unfinished, `submit
TABLE backup` exited with 0 and restored 82,768 of 100,000 rows.

**Cause.** Only the top directory was checked for a manifest. Below it, plans and manifests were skipped as
auxiliary files.

**Fix.** A partition directory with a plan or a replaced export, but no manifest, is invalid for `submit` and
`sort`. One with an export's manifest is restored as that export, with all its checks.

**Cost.** None.

**Test.** `test_exports_in_partition_directories_are_checked`.
