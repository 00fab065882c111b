# A damaged region was repaired one granule per second

- **Found by** an independent test of the storage core, which zeroed 8 MiB of one replica.
- **Symptom.** A range across the region had no result after 76 s.
- **Cause.** Only the waiting range found damage, one granule at a time, and each report is followed by a pause of 1 s. Any
  drop during a read, such as that of the previous repair, also discarded the finding.
- **Fix.** After any damage the scrubber verifies all blocks without a pause, in key order from the damaged one, so one report
  covers the region. More than 256 damaged ranges are reported as their whole shards. A drop discards a finding only for its own
  keys. A failed read is repeated once, so that one transient error starts no repair.
- **Cost.** One background read of the whole tree after a damaged block. The range now takes 1.2 s.
- **Tests.** `ScrubTest.FirstDamageHasAllOtherDamageFound`, `DamageIsRecordedWhileOtherKeysAreDropped`, `TransientReadErrorIsNoDamage`.
