# Members that were rebuilt from a restored copy counted as originals

- **Found by** an independent test of the fix in `restored-log-omits-later-nodes.md`.
- **Symptom.** One coordinator's backup was restored with `--etcd-sole-survivor`, and the other two were rebuilt from it. After a restart of all
  processes with two hosts down, a sequence number was issued twice.
- **Cause.** Only the supervisors' memory recorded that the rebuilt logs came from a copy. After the restart they were a majority of originals, so
  one missing host was tolerated.
- **Fix.** Before a rebuild from a copied store, the supervisor writes an `INODE` that matches no file, and keeps it until the control log is verified.
  An empty directory is now rebuilt only after another coordinator has answered, since that answer says whether the source is a copy.
- **Cost.** While both other coordinators are paused, an empty directory waits. Version 0.3.1 reads the new `INODE` as that of a copy too.
- **Test.** `test_members_rebuilt_from_a_copy_are_refused_after_a_restart`.
