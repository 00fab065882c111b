# A segment with enough fragments could not be read after two emptied disks

- **Found by** an independent test of the control plane.
- **Symptom.** With three copies and parity, two nodes restarted on empty disks. The replay of the others never ended: "CopySegment returned the unexpected fragment 4".
- **Cause.** The calls to both empty holders turned to the same spare holder. The second copy of its fragment counted as an error, which ended the loop that would have asked the next one.
- **Fix.** A duplicate is no error. A pass that adds no fragment is.
- **Cost.** None.
- **Test.** `ParityTest.TwoHostsThatAreErasedTogetherRebuildTheirFragments`.
