# The log acknowledged an upload id that held other contents

- **Found by** independent tests of the operator's tools, with an older etcd directory or an earlier cluster's log files, and
  of the recovery, on eight hosts.
- **Symptom.** Acknowledged batches had the rows of lost or foreign ones, and sequence numbers were issued twice without a halt.
- **Cause.** A repeated id was acknowledged without a comparison. Only a checkpoint tied a directory to a cluster and to a position
  of its control log, and segments are stored long before one. The control backup showed a loss only on the nodes that the new
  term chose as holders.
- **Fix.** Other contents for a stored id are refused. A file's name has its cluster, and each group the node's position, which
  covers the registration of the uploading gateway. A node registers with the latest position of its checkpoint, log and
  backup, so an older control log halts. A node that no coordinator of its cluster answers logs that.
- **Cost.** Log format version 2, with 72 bytes more per group. A new gateway's first segments wait until the holders know it.
  Version 1 files without a readable checkpoint are set aside, and their segments copied again.
- **Left.** A log that lacks only the commit of a stored segment is noticed through the backup alone, which is up to 1 s behind.
  [restored-etcd-serves.md](restored-etcd-serves.md) covers the time before a node with a later position registers.
- **Tests.** `DataDirectoryTest`, `SegmentLogTest.RefusesOtherContentsForAStoredId`.
