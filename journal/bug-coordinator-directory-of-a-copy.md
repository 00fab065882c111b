# A coordinator directory of a cluster's copy replaced the original's control state

- **Found by** an independent test of the fix for foreign coordinator directories.
- **Symptom:** a copied local cluster ran for a while. The original was then started with one of the
  copy's coordinator directories. It halted, its two good members were rebuilt from that directory, and
  the recovery could lose the last batch.
- **Cause:** a copy has the original's identity, and the two logs reuse the same Raft terms.
- **Fix, in part:** at the first start of a copied or moved cluster, `cluster start` writes a random `COPY_ID` into its directory
  and its coordinators'. The `cluster` commands refuse a coordinator directory with another one.
- **Open:** a directory without that file is accepted: the original's in the copy, or one that was
  rebuilt since. Deployments and coordinators that are started by hand have no such check. A whole fix
  renews the identity in etcd and in all three directories, safely across a crash; it was not attempted.
- **Cost:** one small file per directory of a copy.
- **Tests:** `test_directory_of_a_copy_is_refused`, and the expected failure
  `test_copy_refuses_a_directory_of_the_original`.
