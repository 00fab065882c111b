# The last copy of a block stays blocked after its read error has passed

- **Found by** reading the code during the fix of `bug-damaged-region.md`, and then shown on real processes.
- **Symptom.** With one copy, a sector failed with EIO until `status` counted a damaged shard, and was then readable again. An export
  did not end within 15 s, with `--scrub-interval 1s`. After a restart it succeeded.
- **Cause.** Not traced. The damage seems to be recorded after the second failed read, and never verified again.
- **Fix.** Open; none was attempted.
- **Test.** `tests/cluster/test_known_issues_read_errors.py`, expected to fail.
