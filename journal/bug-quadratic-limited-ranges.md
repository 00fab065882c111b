# Ranges with a limit took quadratic time

- **Found by** independent tests of the storage core and of the input guards.
- **Symptom.** 200,000 ranges over deleted keys, or 2 million on a node with 16 GiB, had no result after 150 s, and all other
  results waited.
- **Cause.** The join kept its started ranges in a sorted vector. Each tombstone visited all of them, and each start or end of a
  range moved or visited all others.
- **Fix.** `ActiveRanges` keeps them in a map by stamp and a set by end key, so each of these steps is logarithmic.
- **Cost.** A started range takes 112 or 168 bytes instead of 72, so fewer fit a pass. Throughput was not measured. The two cases
  now take 16 s and 6 s on a loaded machine.
- **Left.** Ranges that do not fit the memory of a pass cross the same tombstones in further passes, until a merge removes those.
  At 0.3.0, 200,000 ranges over 4 million deleted keys took a node 7 CPU-seconds. Ten times both had no result after 300 s and 245
  CPU-seconds, at a peak of 145 MiB. No fix was tried; `tests/cluster/test_known_issues_ranges.py` shows it. The case with 16 GiB is
  linear: 20 million ranges took 34 s and 451 MiB, and 2 million 3.7 s and 167 MiB.
- **Test.** `RangeCostTest` compares the CPU time per range at two sizes.
