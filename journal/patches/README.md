# Changes that are not yet applied

None has had a full test run, and they have not been tested together. Apply one with `git apply -3`, and delete its file.

| Patch | Change |
|---|---|
| `fence-on-full-disks` | Fence positions on full disks; followers of an empty store join the real cluster |
| `export-endpoints` | Endpoints bounded in bytes; stricter tests of restores and last copies |
| `result-repetition` | Only undelivered results are repeated; queries are handed over before a stop |
| `admission-pacing` | Throttling before the commit; unfinished |
| `range-deletes` | `delete_range` and `expire` |
| `log-parity` | Large segments as fragments with parity |
