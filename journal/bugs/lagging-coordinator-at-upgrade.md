# At the upgrade, a coordinator that was down for long counts as another cluster's

- **Found by** an independent test of the comparison of etcd's logs (`coordinator-directory-identity.md`), which causes it.
- **Symptom.** A coordinator of 0.2.0 was down until the others had purged that part of their logs, about 200 MB. At the first start of 0.3.0 it
  exits with "belongs to another cluster", and the other two serve. If one of those has also lost its directory, no member starts.
- **Cause.** Directories of 0.2.0 name no cluster, and `LacksEvidenceOfMembership` takes logs without a common entry for a conflict.
- **Fix.** The write-ahead log also has the control log's checkpoints, which begin with its random cluster id in every version. A log with the same
  id as another, an earlier index and no later term belongs to that cluster. The later of the two is accepted by this rule only if the third member
  has no log, because a majority has each committed entry.
- **Not chosen.** Accepting every earlier log. Beside an empty directory, another cluster's longer log would replace the only good one.
- **Left.** A member that was rebuilt and went down before the next checkpoint has no id in its log, and is refused as before. Moving it aside rebuilds it.
- **Cost.** One field between supervisors. The directory of a 0.2.0 copy without common entries is now treated as one of 0.3.0 is: behind the others it is
  updated, and ahead of the only other log it wins.
- **Tests.** `LaggingMemberWithoutAnIdentityJoinsBesideAnEmptyOne`, `ControlClusterIdIsEvidenceOnlyForALaggingLog`.
