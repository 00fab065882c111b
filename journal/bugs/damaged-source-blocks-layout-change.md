# A damaged source of a layout change stops the results of its table

- **Found by** an independent test of the core, in 2 of 2 runs.
- **Symptom.** The last intact copy of one block was damaged, and appends got its range striped. After 90 s, lookups of other keys had no result, an export still ran, and the range
  was `migrating`. With evenly spread appends, the lookups were answered, and the export failed after 20 s.
- **Cause, by reading.** `LayoutCopier` retries a damaged source without end, and a layout change cannot be abandoned. A batch that does not list its keys waits for all stripes of its table;
  it is exempt from shards without a query node, but not from damaged ones. The export takes a range that is being copied for a busy replica. The change also holds the common horizon of every table.
- **Still open.** No fix was attempted. Refusing to stripe a range with known damage would not suffice, since here the copy is the first to read the block. The copy must pass the damage on to its
  targets, or the change must be reversible.
- **Test.** `AvailabilityIssueTest.DamagedSourceOfALayoutChangeDelaysNoQueryOfOtherKeys` is expected to fail. It covers the lookups, not the export.
