# The index of large records outgrew `--memory`

- **Found by** an independent test of the storage.
- **Symptom.** 140,000 records of 66 KB with keys of 1 KiB took an idle node of 128 MiB to 211 MiB and more. With 64 MiB, 40,000
  records of 33 KB reached 76 MiB.
- **Cause.** A record above twice the block size had a granule of its own, with its whole key in the index, so that a cursor loads it
  only when it is next. The rule that makes a full index coarser did not apply to it.
- **Fix.** The index has the shortest separator and one more key byte per 4 KiB of the record, at least 8, which nearly always
  suffices to load it only when it is next. Keys with a long common prefix have long separators, so once the index is full, records of up to
  8 blocks with keys above 64 bytes share granules as small ones do.
- **Rejected.** Sharing granules whatever the key size. It gains little with short keys, and two `RepairSpaceTest`s, which have almost no
  spare disk space, failed with it: the size of a refilled tree varied by 5% between layouts.
- **Result.** A node of 64 MiB peaked at 55 MiB with 120,000 records of 33 KB and random keys of 1,000 bytes, and at 54 MiB with
  a common prefix of 990 bytes; one run each, with values that compress to almost nothing.
- **Cost.** With a full index, a cursor may hold such a record in place of a block. The format is unchanged. Speed was not measured.
- **Left.** The index of any table grows with its stored bytes, and faster if neighboring keys share long prefixes; see docs/internals/tree.md.
- **Tests.** `RunWriterTest`.
