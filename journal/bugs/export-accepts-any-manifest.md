# An export took any manifest for its own

**Found.** By independent tests of backups. `export --resume` exited with 0 on an earlier night's manifest
over new parts, and after a failed sync of its own manifest. Python did the same.

**Cause.** Any error with a manifest in the directory counted as "another writer has completed the export".

**Fix.** A plan has a random id, which its logs and manifest repeat. Another writer's manifest counts only
with that id, after its parts' sizes are checked and they and the directory are synced. A writer that cannot
sync its own manifest removes it and fails.

**Cost.** Plans have version 2, which writers of 0.2.0 refuse. Plans and manifests without ids are still read.
One more sync per part; not measured.

**Test.** `test_manifest_of_an_earlier_export_is_not_a_success`,
`test_failed_sync_of_the_manifest_is_a_failure` and `test_files_without_ids_are_resumed_and_restored` in
`test_export_safety.py`.
