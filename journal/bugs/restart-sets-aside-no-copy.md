# `status` reported a former copy on an intact node

- **Found by** an independent test of the operator's tools.
- **Symptom.** A node that restarted while another was down had `set_aside_bytes`, which the manual names as the sign of a node to salvage.
- **Cause.** After a start, all keys of other nodes were candidates, and the size estimate of a range includes the extents at its bounds.
- **Fix.** Only keys that the checkpoint lists as salvageable are candidates.
- **Test.** `SetAsideTest.RestartKeepsNoCopyOfKeysBetweenItsOwn`.
