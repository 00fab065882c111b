# The updates of one key were read a quadratic number of times

- **Found by** an independent test at the limits.
- **Symptom.** After one update of another column, 152 MiB of updates to one key read 28 to 42 GiB.
- **Cause.** A chain of patches that exceeds its memory is resolved in parts. Each part read ahead until it had seen every column that any patch assigns, which
  was the whole chain if only the oldest patch assigned one of them.
- **Fix.** The cursor keeps each column's latest assignment with its stamp, and searches again only for those that the previous part has assigned.
- **Cost.** One more record of memory while such a key is read.
- **Test.** `TreePatchTest.ColumnOfTheOldestPatchIsReadOnce`.
