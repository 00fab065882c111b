# One rule for the visibility of versions

- **Problem.** Merges, the query join (twice) and scans each decided what a reader sees. Merges treated every kind but `kDelete` as a record, and the
  others every kind but `kInsert` as a tombstone, so a new kind would have compiled and answered wrongly. The backfill had a fifth copy of the rule.
- **Decision.** `VersionResolver` gives each version the interval of reader stamps that see it. Its switch over `EntryKind` makes `-Wswitch` an error.
- **Not chosen.** The join uses only the two stateless functions. Its queries are in entry order, so each meets its version without a record of the previous key,
  and it skips most versions. Partial updates will need that state there too.

| Instructions, counted by Valgrind | Before | After |
|---|---|---|
| `pass_benchmark`, with its setup | 11,328,429,577 | 11,320,245,116 |
| `Scanner::ReadChunk` in `TreeScanTest.History*` and `TreeScanTest.Many*` | 122,854,635 | 121,009,650 |

Three alternating timed runs on a loaded machine showed nothing: a merge took 101 to 177 ns per version before, and 98 to 152 ns after.
