# One table's pin can use up the layout changes of all tables (open)

- **Found by** listing what [one table's pin](pins-keep-range-deletions.md) holds back. It is from reading the code.
- **Cause.** A pin keeps the later layout changes of its table unsettled, and `TrafficBalancer` counts those of all tables together. At 1,024, no table is striped or unstriped; hot ranges are only scattered.
  From 512 on, the pinned table's stripes are no longer merged, so they can also fill the limit on stripes, above which the warm stripings of other tables are removed.
- **Attempt.** Counting per table is a small change. A simulation that pinned a table and then made 1,024 changes was to test it, but each 100 changes took longer than the previous ones: 1, 4, 7, 12 and 15 s,
  on a loaded machine. It did not reach the limit in 150 s. That growth was not profiled. Each change sends all unsettled ones to every process, so a limit per table would multiply a cost that
  the common one bounds. The change was not made.
- **What a fix needs.** Folding the consecutive changes that no pin reads between, as the gaps do for versions. That changes the control log's transitions.
