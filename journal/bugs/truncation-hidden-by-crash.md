# A crash hid the truncation of `tree-data`

- **Found by** reading the code during the fix of `unnoticed-file-damage.md`; confirmed on a simulated disk.
- **Symptom.** A node starts on a truncated file, extends it with a new extent, and crashes before its first commit. The next
  start finds no damage if the four newest extents are intact, and the node counts as a complete copy until a read or the scrub fails.
- **Cause.** Only the first ordinary commit recorded that blocks remain to be verified.
- **Fix.** A start that finds damage commits that before it writes anything else.
- **Cost.** One commit at such a start.
- **Test.** `ScrubTest.CrashBeforeTheFirstCommitDoesNotHideATruncation`.
