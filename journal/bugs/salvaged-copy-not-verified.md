# A salvaged copy counted as intact without a verification

- **Found by** reading the code during the fix of `unnoticed-file-damage.md`; confirmed on a simulated disk.
- **Symptom.** Blocks that were damaged before or while they were set aside were not known as damaged after `--salvage`.
- **Cause.** The scrubber skips runs that are set aside, and setting a range aside clears its damage.
- **Fix.** Restored versions are verified at once, and `status` is not healthy until that ends.
- **Rejected.** Scrubbing them while they are set aside: nothing could repair them, and they count as no copy.
- **Cost.** One background read of the salvaged keys.
- **Test.** `ScrubTest.RestoredVersionsAreVerified`.
