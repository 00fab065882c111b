# After a salvage, snapshots, increments and waiting results had later rows

- **Found by** two independent tests, of the tree and of the operator's tools.
- **Symptom.** After `--salvage` of a damaged copy, `export --at` a snapshot exited with 0, and 244 of its 200,000 rows were from a later batch. An
  earlier `range` had the same rows, and `export --since` omitted those changes. The latest records were exact.
- **Cause.** Setting a range aside keeps only the current runs. It releases the generations and frozen snapshots, and lowers the horizon to the pin, because it
  expects a backfill to bring the history. The salvage restored leaves whose stamps were 0, so every reader saw them. An outdated copy also lacks updates, which
  its snapshots lost without an error.
- **Fix.** The node's checkpoint records, for each key that it sets aside, the lowest stamp that the runs serve by themselves. A reset, or a checkpoint of an
  earlier release, stands for the maximum. The entry that completes the salvage ends the results and exports below that stamp, marks such snapshots as lost, and
  refuses new pins of such sequence numbers. It is the same entry that makes the copy readable, and a source for other replicas. The gateway checks an export's
  pin again after each read.
- **Rejected.** Setting the generations and snapshots aside too: the damage is often in them, and they would then block the latest records. Ending every earlier pin: a
  snapshot that no merge has passed is still exact, and may be irreplaceable.
- **Other paths.** A drop also releases both, but a backfill then copies the history. A restored generation is exact, and a former data directory has its own.
- **Cost.** A snapshot or export is lost as a whole, although most of its keys may be intact. Results that wait at the salvage of an outdated copy now fail.
- **Tests.** `SalvagedHistoryTest`.
- **Missed.** [`export --since` of a lost snapshot](increment-of-lost-snapshot-hangs.md).
