# `--salvage` served keys that the old copy never had

**Found by** an independent test of the recovery.

**Symptom.** After a salvage, lookups of old records returned no row, and no shard was unreachable.

**Cause.** Keys had moved to the node after the outdated directory's checkpoint, and had been joined with
its shards. The salvage took a whole shard if any of its bytes were set aside.

**Fix.** A checkpoint records the keys of which the tree has, or has set aside, a complete copy. Only
those are salvaged. The others stay unreachable.

**Cost.** One more field in a node's checkpoint, with the bounds of its ranges. For directories
of 0.1.0 and 0.2.0, see `salvage-of-released-directory.md`.

**Test.** `ReturnedCopyTest.SalvageOmitsTheKeysThatTheOldCopyNeverHad`.
