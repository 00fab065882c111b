# Open: the index of large records outgrows `--memory`

**Found by** an independent test of the storage. 140,000 records of 66 KB with keys of 1 KiB took an idle node of 128 MiB to
211 MiB and more. With 64 MiB, 40,000 records of 33 KB reach 76 MiB, and the peak grows with every further one.

**Cause.** A record above twice the block size has a granule of its own, and the index keeps its whole key
(`RunWriter::StartGranule`), so that a cursor loads it only when it is next. Nothing bounds the index or pages it out.

**Not fixed, and not attempted.** A shortened key would make every cursor of a pass load its next large record at once,
which exceeds the budget in another way. A fix needs an index that is read on demand, which changes the tree's format.

**Test.** `test_long_keys_of_large_records_stay_within_memory`, expected to fail.
