# An export's pin expired up to 60 s early

**Found by** independent tests of backups and of the control plane.

**Symptom.** A pin was gone 560 s after its last read, with an idle timeout of 10 minutes.

**Cause.** A read renews a pin only once it is 60 s old, and the expiry did not add that time.

**Fix.** From entry version 3 on, it does.

**Cost.** An abandoned pin holds old versions for up to 60 s longer.

**Test.** `ExportRetentionTest.PinLastsForItsIdleTimeoutAfterAReadThatDidNotRenewIt`.
