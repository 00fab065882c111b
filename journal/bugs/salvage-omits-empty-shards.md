# `--salvage` left the shards unreachable in which the old copy had no record

- **Found by** the test of `salvage-of-released-directory.md`.
- **Symptom.** After a salvage, one shard stayed unreachable, so its table could not be exported.
- **Cause.** A shard without bytes set aside was taken to have no old copy, although a complete copy can be empty.
- **Fix.** The checkpoint's salvageable ranges alone decide. They now lose the keys whose old copy is released or dropped before
  the node has a new one, which the test for bytes had stood in for.
- **Cost.** One checkpoint in that case.
- **Test.** `ReturnedCopyTest.SalvageIncludesTheShardsThatWereEmptyInTheOldCopy`.
