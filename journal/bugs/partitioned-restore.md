# Exports in partition directories were read without their manifests

Found by an independent test of recovery. With daily exports in `backup/day=N`, one of them unfinished,
`submit TABLE backup` restored 82,768 of 100,000 rows and exited with 0. `sort` did the same.

**Cause.** Only the named directory was checked for a manifest. Below it, `_manifest.json` and
`_plan.json` were skipped like any auxiliary file.

**Fix.** A subdirectory with any file that `export` or `sort` writes is listed through its manifest, with
the checks of a restore. Its path still adds the partition columns. A directory that a failed command
left empty cannot be recognized. A first fix looked only for a plan without a manifest, and so missed an
export without any part and the missing or damaged parts of `sort`'s input.

**Cost.** Those parts are read once more, for their checksums. Parts copied without their manifest are
refused there, unless they are named as files.

**Test.** `test_exports_in_partition_directories_are_verified` in `tests/cluster/test_restore.py`, and
`test_exports_in_partition_directories_are_checked`.
