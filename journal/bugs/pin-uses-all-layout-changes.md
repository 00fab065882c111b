# One table's pin used up the layout changes of all tables

- **Found by** listing what [one table's pin](pins-keep-range-deletions.md) holds back, from reading the code.
- **Cause.** A pin keeps the later layout changes of its table unsettled, and `TrafficBalancer` counted those of all tables together. At 1,024, no table was striped or unstriped; hot ranges were only scattered.
  From 512 on, the pinned table's stripes are no longer merged, so they could also fill the limit on stripes, above which the warm stripings of other tables are removed.
- **A first attempt** at a test made the changes one by one. Each 100 took longer than the previous ones: 1, 4, 7, 12 and 15 s, on a loaded machine. Each change sends all unsettled ones to every process,
  so a limit of 1,024 per table would multiply a cost that the common one bounds.
- **Fix.** 128 further changes are reserved for tables with fewer than 32 unsettled ones. Stripes that cannot be merged no longer count toward the limit on stripes. Nothing changes below 512 unsettled changes.
- **Test.** `PinnedTableLeavesLayoutChangesForOtherTables` proposes the changes concurrently, which takes seconds. Without the fix, the other table was not striped. The check that its striping stays was run only with the fix.
- **Cost.** While the pin lasts, each change of another table sends over 1,024 unsettled ones to every process.
- **What remains.** The pinned table's own hot ranges are only scattered from its 1,024th change on. Four more pinned tables with 32 changes each use up the reserve. Folding the consecutive changes that no pin reads between
  would end both, but changes the control log's transitions.
