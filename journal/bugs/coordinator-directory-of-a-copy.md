# A coordinator directory of a cluster's copy replaced the original's control state

- **Found by** an independent test of the fix for foreign coordinator directories.
- **Symptom:** a copied local cluster ran for a while. The original was then started with one of the
  copy's coordinator directories. It halted, its two good members were rebuilt from that directory, and
  the recovery could lose the last batch. Two clusters of version 0.2.0 could be mixed in the same way.
- **Cause:** a copy has the original's identity, old directories have none, and the two logs reuse the same Raft terms.
- **First fix:** `cluster start` writes a random `COPY_ID` into a copy's directories, and refuses another one. That missed the
  original's directory in the copy, deployments, and coordinators that are started by hand.
- **Fix:** before a start, the supervisors compare their write-ahead logs. Committed entries of one cluster are equal at each index, and
  every request has a unique id. A directory is foreign if
  - its last committed request differs from another member's entry there, or the reverse;
  - it is behind an index that all members had, but has a later term; or
  - it has no identity and shares no entry with another member.

  A copy may also just continue the log of a stopped original. That looks like one old and one lagging member, which is tolerated. So each
  member, when it is verified and then once a minute, writes an index into the log that all three have. If both others lack it, the
  directory is a copy's or both are old. No member starts then, and its coordinator exits with both remedies.
- **Not chosen:** a new identity at a copy's first start. Nothing tells a deployment that it is a copy, and old directories have none.
- **Left:** a directory with the same identity, no later term and no retained entry in common cannot be told from an old one. It is
  updated, and changes neither of the others. The original's Raft log no longer has any entry of that time, so only the control log's random term ids could tell them apart. The original's last 1,000
  are in its checkpoint, but the supervisors would have to decode both control logs from the write-ahead logs before etcd runs, and a directory that is more terms behind would still pass. That was not built:
  the copy loses one of its three members, which it rebuilds, and neither cluster loses data. A prototype took every directory without an entry in common as foreign. It refused the copy's,
  but also the cluster's own old one in `OldLogWithoutOverlapIsForeignOnlyWithALaterTerm`, so a coordinator that was down for long would need an operator. It was reverted.
- **Cost:** two old directories beside an intact one now need an operator. Each start reads the write-ahead logs again, and makes one more
  audit; neither was timed. One key in etcd, and one call between supervisors.
- **Tests:** `ClusterIdentityTest`, `ForeignMemberTest`, `tests/cluster/test_coordinator_directories.py`.
