# The admission by disk space missed some pending bytes

**Found by** reading, partly in an independent test of that admission. None was seen on real processes.

| Cause | Fix |
|---|---|
| Each node was compared with its whole file system, although several may share it | The parts of its nodes add up |
| Batches that were too small for an estimate on arrival were never checked, however many waited together | They count in full for every replica |
| A new coordinator forgot the unflushed batches | They count in full for every replica |
| A node that had not reported since a takeover or its restart set no limit | The previous limit stays, and a batch that might fill its disk waits for its report |

**Cost.** After a takeover, batches wait for the next flush if all unflushed updates together would not fit on one disk. Not measured.

**Tests.** `SharesOnOneFileSystemAddUp`, `BatchesThatArriveTogetherAddUp` and `TakeoverForgetsNoLimitAndNoUnflushedBatch` in `DiskAdmissionTest`.
