# The test of a drop on a full disk raced with the flush

- **Found by** repeated runs of the cluster tests on a loaded machine.
- **Symptom.** `test_drop_frees_log_files_that_it_shares[default]` waited until its deadline for the drop to free 10 MiB.
- **Cause.** Its six batches of 4 MiB had the same keys. If the flush interval of 30 s ended before the disk was filled, the table
  took only 4 MiB, and the drop rightly freed no more.
- **Fix.** Each batch has its own keys, so the table takes 24 MiB in the log and in the tree. The assertions and the deadline are unchanged.
- **Cost.** None.
- **Test.** With a delay of 28 to 36 s at various steps before the drop, 5 of 10 runs failed with repeated keys, and 0 of 10 with distinct keys.
