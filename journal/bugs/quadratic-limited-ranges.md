# Ranges with a limit took quadratic time

- **Found by** independent tests of the storage core and of the input guards.
- **Symptom.** 200,000 ranges over deleted keys, or 2 million on a node with 16 GiB, had no result after 150 s, and all other
  results waited.
- **Cause.** The join kept its started ranges in a sorted vector. Each tombstone visited all of them, and each start or end of a
  range moved or visited all others.
- **Fix.** `ActiveRanges` keeps them in a map by stamp and a set by end key, so each of these steps is logarithmic.
- **Cost.** A started range takes 112 or 168 bytes instead of 72, so fewer fit a pass. Throughput was not measured. The two cases
  now take 16 s and 6 s on a loaded machine.
- **Test.** `RangeCostTest` compares the CPU time per range at two sizes.

## Ranges that do not fit the memory of a pass

- **Symptom.** At 0.3.0, 2 million ranges over 40 million deleted keys had no result after 300 s.
- **Cause.** Such a range passed one key per pass, so each pass crossed all tombstones to finish only the ranges that had memory.
- **Fix.** At a tombstone below the stamps of all its queries, a join without memory leaves the remaining queries unread, as if the key had
  no versions. They all start at the next record.
- **Result.** The nodes' CPU time per range with `limit=1` and 10 deleted keys per range, in single runs of two nodes on a loaded machine:

  | Ranges | `--memory` | Before | After |
  |---|---|---|---|
  | 40,000 | 64 MiB | 50 µs | 4 µs |
  | 400,000 | 64 MiB | 517 µs | 9 µs |
  | 200,000 | 256 MiB | | 10 µs |
  | 1,000,000 | 256 MiB | | 20 µs |
  | 2,000,000 | 256 MiB | | 74 µs |

- **Tests.** `TreeQueryTest.LimitedRangesCrossDeletedKeysInFewPasses` bounds the bytes read.
  `TreePropertyTest.MatchesModelWhenRangesWithoutMemoryCrossDeletedKeys` checks the answers.
- **Left.** The cost per range still grows with the table, as the last rows show. A tombstone that is newer than any query of the pass is
  crossed as before: when deletes of the first key alternate with ranges, 20,000 ranges took 22 µs each and 100,000 took 93 µs.
  `tests/cluster/test_known_issues_ranges.py` shows that case, and is expected to fail.
