# A resumed export mixed the rows of two clusters

**Found.** By independent tests of backups. `--resume` with another `--cluster` completed an export with valid
checksums, half of it from each.

**Cause.** A plan named its table by a number, which the first tables of all clusters share.

**Fix.** Plans and manifests have the `table_id`, which includes the cluster's random id. A writer compares it
before it reads a range, ends a pin, or accepts a complete export.

**Cost.** One more `describe_table` call at the start and the end. Two copies of one cluster's directory have
the same id; see `export-on-diverged-copy.md`.

**Test.** `test_export_of_another_cluster_is_not_resumed` in `test_export_safety.py`.
