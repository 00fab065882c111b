# With disks of different sizes, deletes filled the smaller ones

- **Found by** an independent test of the fix in `deletes-fill-the-disks.md`.
- **Symptom.** Two nodes had 64 MiB disks and two had 400 MiB. Rows were inserted until that was refused, and then deleted. The deletes
  never waited, both small disks fell below 1 MiB free, and a lookup in another table had no result after 90 s.
- **Cause.** Only a segment's log holders admitted deletes, and the gateway replaces a holder that refuses. The replicas must still store
  the tombstones, but the coordinator estimated only batches with inserts.
- **Fix.** Nodes report the use of their reserve. The coordinator estimates each replica's part of the deletes, in compressed bytes, and applies
  the holders' rule (`FitsInReserve`) to it. A batch that does not fit waits, and is refused after 60 s.
- **What was not enough.** In the simulator, a small disk still stopped for good: the log allocated 1 MiB for one small segment, which took the space
  that had been promised to the flush. The log now allocates ahead by at most 1/64 of the free space.
- **Cost.** Deletes advance at the pace of the fullest replica of their keys, and are refused while another program keeps its disk full.
  Two new fields in the calls to the coordinator. Speed was not measured.
- **Tests.** `DiskSpaceTest.DeletesWaitForTheSpaceOfTheSmallerDisks`, `DiskAdmissionTest.DeletesWaitForSpaceUntilTheirTimeout`,
  `test_deletes_on_unequal_disks_do_not_stop_other_tables`.
