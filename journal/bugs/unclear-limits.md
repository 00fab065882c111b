# Two limits were not stated clearly

- **Found by** an independent test of the limits.

## The schema of an atomic batch

- **Symptom.** Two tables of 1,024 columns with long names gave "unreadable Arrow IPC message: its header has N bytes".
- **Cause.** The columns of all tables are one schema, and its limits were reported as those of any message.
- **Fix.** The error says that the schema is too large, and what it consists of. The manual states that limit beside the 64 tables.
- **Test.** `test_schema_above_the_limit_is_named`.

## Range deletions with long keys

- **Symptom.** The manual allowed about 20,000 unmerged range deletions per node. Nodes of 256 MiB accepted 27,000 with keys of 8 bytes, but 4,000 with keys of 1,000 bytes.
- **Cause.** The limit is 8 MiB of memory, and each holds two keys. The manual omitted that.
- **Change.** Only the manual. 20,000 with such keys would take 46 MB of each node. In both cases the next one was accepted within 7 s of the error.
