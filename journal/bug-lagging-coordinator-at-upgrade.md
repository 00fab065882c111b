# At the upgrade, a coordinator that was down for long counts as another cluster's

- **Found by** an independent test of the comparison of etcd's logs (`bug-coordinator-directory-identity.md`), which causes it.
- **Symptom.** A coordinator of 0.2.0 was down until the others had purged that part of their logs, about 200 MB. At the first start of 0.3.0 it
  exits with "belongs to another cluster", and the other two serve. If one of those has also lost its directory, no member starts.
- **Cause.** Directories of 0.2.0 name no cluster, and `LacksEvidenceOfMembership` takes logs without a common entry for a conflict.
- **Fix.** Open. The rule is kept, because a mix of two clusters destroyed every table without it.
- **Test.** None: the reproduction must write 200 MB to etcd with 0.2.0.
