# A file system quota stopped all commits

- **Found by** reading the fixes for [full disks](node-without-checkpoints-stops-commits.md); shown on a simulated disk.
- **Symptom.** A node at its quota wrote no checkpoint, but was never replaced, so commits waited with `control_state` although a host was spare.
- **Cause.** Every decision about a full disk uses the free space of `statvfs`, which omits user and group quotas, and inodes.
- **Fix.** `QuotaFileSystem` wraps the node's file system. After a write has failed for lack of space that counts as free, it reports no free space, so all those decisions apply.
  That lasts until it has [measured the quota](quota-refuses-all-inserts.md).
- **Rejected.** `quotactl`: it needs the block device, differs between file systems, and shows no other limit. A failed-write flag in the node's report: each of the users of the free space would need it too.
- **Cost.** One more virtual call per request. A failing probe may hold the rest of the quota for the duration of one `fallocate`.
- **Left.** The quota shows only once it is reached, so no reserve is kept below it before that. No real quota was tested.
- **Test.** `ControlStateLimitTest.NodeAtItsQuotaDoesNotStopCommits`.
