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
- **Test.** `RangeCostTest` compares the CPU time per range at two sizes.
