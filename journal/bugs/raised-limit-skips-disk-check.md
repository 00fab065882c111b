# A batch above the insert limit could be committed without the check of each disk

- **Found by** `DiskSpaceTest.BatchThatExceedsOneDiskIsRefused`, once holes in log files had changed its schedule.
- **Symptom.** In the simulator, a batch of 33 MB was acknowledged, filled two disks, and stopped the rounds.
- **Cause.** Admission left a batch above the insert limit to the transition's refusal, and did not check its shares. The first command of the
  same entry sets a new limit, which could be higher.
- **Fix.** Admission skips the check only if the batch also exceeds the limit of the entry that it is building. No transition changes.
- **Rejected.** Marking every batch above the old limit as too large. That refuses batches that fit, also those that wait for a repair.
- **Cost.** One more pass over the nodes for an entry with such a batch.
- **Tests.** That test, and `DiskAdmissionTest.SharesAreCheckedIfTheNextEntryRaisesTheInsertLimit`.
