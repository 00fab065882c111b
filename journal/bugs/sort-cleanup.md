# An interrupted sort left an inconsistent directory

Found by independent tests of `sort` and of the backup tools.

| Trigger | Result | Cause |
|---|---|---|
| SIGTERM during the merge | Parts and temporary files without a manifest | The writer threads kept creating files during the cleanup |
| SIGTERM at the end | A manifest without parts | The manifest was written during the cleanup |
| A failed sync after the manifest's rename | Exit code 1, and a complete-looking output | The cleanup took any manifest for success |
| `sort - --overwrite < DIR/part`, and any later error | The input was gone from `DIR` | The check for inputs in the output directory skipped `-` |

**Fix.** The earlier output is set aside, temporary parts are created, and the manifest is written, under the lock of `CleanupGuard`, which
the signal thread never releases. The cleanup removes the manifest and the temporary files first, after
which no rename can add a part. A flag says whether the output is complete. Inputs are refused at any
depth below the output directory, standard input included.

**Cost.** A signal waits for the manifest's sync.

**Test.** `tests/cluster/test_sort_failures.py`, which sends the signal from within the `open` of a file.
