# Records near 1 MiB took a node beyond a `--memory` of 64 MiB

- **Found by** an independent test of the engine. Such records and whole-table ranges took nodes to 70 and 80 MiB.
- **Cause.** At the peak, a heap profile had 23 to 25 MiB in the block decoders of cursors. A cursor released the decoder of a large
  record by assigning an empty one, but the assignment of a short `std::string` keeps the old capacity. So every slice of a pass held its
  largest record. The stream throttle kept the memory of spooled queries in the same way.
- **Fix.** Both move the old strings out.
- **Result.** The same workload on 4 nodes peaked at 53, 54 and 56 MiB in three runs.
- **Cost.** One allocation per large record that a pass reads. Not measured.
- **Test.** `RunCursorTest.CursorsReleaseTheLargeRecordsThatTheyHavePassed`.
