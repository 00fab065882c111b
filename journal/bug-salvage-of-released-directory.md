# `--salvage` serves nothing from an outdated directory that a release wrote

- **Found by** an independent test of the storage fixes. It came with the fix of `bug-salvage-of-keys-never-held.md`.
- **Symptom.** After an upgrade, a node starts on a copy of its 0.2.0 directory, and the source of its refill is lost. `--salvage` logs
  "salvaging the copies of 0 shards", and the shards stay unreachable. With a copy from after the upgrade they become reachable.
- **Cause.** `SetAsideCopies::FindSalvages` serves only the ranges that the checkpoint lists as complete. Checkpoints of 0.1.0 and 0.2.0
  lack that field, which reads as no keys.
- **Fix.** Open; none was attempted. Taking every key would restore the earlier bug.
- **Test.** `test_released_directory_can_be_salvaged` in `tests/cluster/test_known_issues_upgrade.py`, expected to fail.
