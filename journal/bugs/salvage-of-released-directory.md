# `--salvage` served nothing from an outdated directory that a release wrote

- **Found by** an independent test of the storage fixes. It came with the fix of `salvage-of-keys-never-held.md`.
- **Symptom.** After an upgrade, a node starts on a copy of its 0.2.0 directory, and the source of its refill is lost. `--salvage` logged
  "salvaging the copies of 0 shards", and the shards stayed unreachable.
- **Cause.** A salvage serves only the ranges that the checkpoint lists as complete. Checkpoints of 0.1.0 and 0.2.0 lack that field.
- **Fix.** A node's first registration after the upgrade records its complete ranges and its required checkpoint in the control state.
  Every completed backfill raises that checkpoint, so any checkpoint of the release from that one on has those ranges. A node
  that registers with one takes them as its salvageable ranges. A layout change moves records without a backfill, so in a cluster
  that has had one, the checkpoint must also be from the last durable round.
- **Rejected.** Taking every key, which restores the earlier bug. Inferring the ranges from the tree: an extent spans the gaps
  between its node's shards, and a partial backfill has updates of all its keys.
- **Cost.** Each upgraded node's record keeps the bounds of its ranges.
- **No exact fix is possible** for a copy from before a move that ended before the upgrade: neither the directory nor the control
  state says which keys moved. It is kept, is not salvaged, and the log says why.
- **Tests.** `test_released_directory_can_be_salvaged` in `tests/cluster/test_upgrade.py`, `ReleasedDirectoryTest`.
