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

## Ranges that alternate with deletes

- **Symptom.** A queue deletes its first key and reads the next one, many times in one batch. The time per range grew with their number.
- **Cause.** Each tombstone is newer than some query of the pass, so the rule above did not apply. The ranges with memory were the latest ones,
  which crossed all tombstones, while the others advanced by one key.
- **Fix.** The join records what those ranges cross as a `DeletedSpan`: a sample of keys, each with the highest tombstone stamp up to it. In the next
  pass, a range without memory skips to the last sampled key below its stamp. That spreads the ranges over the samples, so the third pass has memory for all.
- **Not chosen.** Giving the memory to the earliest ranges ends them sooner, but the others still advance by one key per pass. A second cursor that looks
  ahead would need a pass's read memory again.
- **Result.** The nodes' CPU time per range with `--memory 64MiB`, on a shared machine. The first run of each column was simultaneous:

  | Ranges | Before | After |
  |---|---|---|
  | 20,000 | 24 µs | 18 and 16 µs |
  | 100,000 | 90 µs | 39 and 25 µs |
  | 400,000 | 258 µs | 37 and 37 µs |

- **Tests.** `TreeQueryTest.LimitedRangesThatAlternateWithDeletesTakeFewPasses` bounds the bytes read to 8 times the tree; without the skip they are 27 times.
  `TreePropertyTest.MatchesModelWhenRangesWithoutMemoryAlternateWithDeletes` checks the answers.
- **Left.** Queries arrive in portions, and the passes for each portion cross the tombstones again, so the cost per range still grows slowly with the table.
  That is from reading the code. `tests/cluster/test_known_issues_ranges.py` allows a factor of 2 between the first two rows, and failed in two of three runs.

## What remains

The same case with more ranges, as the nodes' CPU time per range with `--memory 64MiB`. The machine had a load average of 100 to 500.

| Build | 20,000 | 100,000 | 400,000 | 500,000 | 1,600,000 |
|---|---|---|---|---|---|
| 0.9.0, one run | 14 µs | 25 µs | 26 µs | | 17 µs |
| 0.10.0, three simultaneous runs | | 25, 29 and 33 µs | | 51, 51 and 50 µs | |

So the time is far from quadratic up to 80 times the smallest size: slower passes let larger portions gather. But it varies by a factor of 2, and a version of the test that compared 100,000 with
500,000 ranges failed in one of those three runs. It therefore stays an expected failure.

Keeping the `DeletedSpan` for later portions would remove the repeated work. It was not built, because it needs three further rules on which the answers depend: the span ends at the stamp of any update that
arrives meanwhile, spans of consecutive portions and leaf-parents are joined, and ranges with memory skip too.
