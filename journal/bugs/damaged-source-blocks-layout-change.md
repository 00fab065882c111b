# A damaged source of a layout change stopped the results of its table

- **Found by** an independent test of the core, in 2 of 2 runs.
- **Symptom.** The last intact copy of one block was damaged, and appends got its range striped. After 90 s, lookups of other keys had no result, an export still ran, and the range
  was `migrating`. With evenly spread appends, the lookups were answered, and the export failed after 20 s.
- **Cause, by reading.** `LayoutCopier` retries a damaged source without end, and a layout change cannot be abandoned. A batch that does not list its keys waits for all stripes of its table;
  it is exempt from shards without a query node, but not from damaged ones. The export takes a range that is being copied for a busy replica. The change also holds the common horizon of every table.
- **Fix.** A change is *blocked* when all its copies are in rounds except those whose source is damaged or down. Only the table keys of that source then count as incomplete and unreachable.
  Other keys of the interval are queried, exported and changed again. The copier skips such sources, which could take all three of its jobs. No change begins over known damage. The change ends
  when the block can be read again or another replica returns. This applies from version 9 of the control log.
- **Tests.** `BlockedLayoutChangeTest`, for striping and unstriping.
- **Cost.** Updates of the blocked keys are refused, as they are for a source that is down. The directory keeps one more set of ranges, so that commits do not scan the shards.

## Still open: the horizon

A blocked change holds the common horizon, and no later change settles. `DamagedSourceKeepsNoOldVersionsOfOtherKeys` is expected to fail. These were designed and not built:

| Option | Obstacle |
|---|---|
| Hold only the table's horizon | A pin is served by a frozen snapshot while merges purge the later tombstones. A late copy with stamp 0 would then revive deleted records |
| Hold the horizon of the target's keys on each node | The tree supports that, but a backfill of the target or the source starts at the common horizon, and may omit the same tombstones |
| Return the blocked keys to their old stored keys | The updates since the change must be copied back with their stamps, patches and range tombstones. Copies have only stamp 0 |
| Mark the keys as damaged in the target, and end the change | It drops the source, whose read error may pass |
