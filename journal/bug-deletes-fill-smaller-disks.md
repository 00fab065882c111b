# With disks of different sizes, deletes fill the smaller ones

- **Found by** an independent test of the fix in `bug-deletes-fill-the-disks.md`.
- **Symptom.** Two nodes have 64 MiB disks and two have 400 MiB. Rows are inserted until that is refused, and then deleted. The deletes
  never wait, both small disks fall below 1 MiB free, and a lookup in another table had no result after 90 s. Dropping the table ended
  the stall in the one run that tried it. With four equal disks, the deletes are paced and lookups go on.
- **Cause.** Only a segment's log holders admit deletes (`ReserveGuard::HasSpaceForDeletes`), and `SegmentWriter::ChooseHolder` replaces
  a holder that refuses. The replicas must still store the tombstones, but `DiskAdmission::EstimateShares` skips batches without inserts.
- **Fix.** Open; none was attempted.
- **Test.** `test_deletes_on_unequal_disks_do_not_stop_other_tables` in `tests/cluster/test_known_issues_admission.py`, expected to fail.
