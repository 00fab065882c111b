# Range tombstones: bugs found before their release

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| simulator seed 55 | A range missed 5 of 954 records, all inserted after an `expire` | A merge past the horizon purged the tombstone and zeroed later stamps. A second merge, in a sweep for an old query, read the first generation, and put the tombstone back beside the current leaves. A reader between the two got the second generation's leaves with the current tombstones | A generation's view takes from later leaves only the tombstones that arrived after it. A merge does the same with those of the store |
| reading | A tombstone whose lower key is a hot key of its batch would be lost, as would all but one of 16 `expire` rows | `CombineHotKeys` took it for a version of that key | It skips range tombstones |
| simulator | Seeds hung | A run can exist without extents, and the scrubber searched for an extent for as long as any run existed | It ends when no run has one |

The tree's randomized tests missed the first, because it needs two generations and a merge that cannot purge.
