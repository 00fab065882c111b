# Inserts were admitted as if each node had a disk of its own and an even share

**Found by** independent tests of the storage core and of the guards.

**How it showed.** Plain inserts filled a file system that eight nodes shared. One acknowledged batch of ascending keys filled the two disks
of the last shard while six others had room. In both cases all results stopped.

**Cause.** Each node multiplied its spare space by the number of all known nodes, also those that are down or on its own file system, and nothing looked at a batch's keys.

**Fix.** The coordinator divides a file system's space among its nodes, and counts only nodes that are not down. Once the pending updates could fill one
disk, it also estimates each node's part of a batch from the key samples. The batch waits while that part and the unflushed earlier ones exceed three
quarters of the node's spare space, and is refused if it does so alone. The refusal is a flag in the command, so the replay does not depend on the estimate.

**What failed.** Estimating a table's first batch too refused a spread batch, because its placement is not in the directory before its commit. That batch was not
estimated, which was [a bug](placed-batch-skips-disk-check.md).

**Cost.** A skewed batch whose uncompressed size exceeds that limit is refused even if striping or compression would have made it fit. On a shared file
system, inserts are refused earlier. The repair's pacing no longer needs a division of its own; its test moved to `DiskAdmissionTest`.

**Left.** See [deletes](deletes-fill-smaller-disks.md) and [pending bytes](admission-misses-pending-bytes.md).

**Tests.** `DiskAdmissionTest`, `DiskSpaceTest.BatchThatExceedsOneDiskIsRefused` and its control.
