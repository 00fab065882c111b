# Frequent drops stopped all checkpoints

- **Found by** an independent test of the storage core, with `client.sort` in a loop beside a load.
- **Symptom.** No checkpoint for 69 s, and a log as large as the table.
- **Cause.** Every drop had to be followed by a whole flush without another drop before anything was committed.
- **Fix.** Only a reset and a range that is set aside need that. The drops of a round are `DropObsoleteRange`, which delays no
  commit: a replay from any earlier checkpoint answers no query of those keys and drops them again, a completed backfill raises
  the required checkpoint, and every commit waits for the control backup.
- **Rejected.** Blocking updates until a flush is free of drops, which would stall the load at each drop.
- **Cost.** None known; not measured.
- **Test.** `ObsoleteDropTest`.
