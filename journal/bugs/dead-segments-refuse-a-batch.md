# Dead segments in the active log file had a batch refused

- **Found by** an independent review, which noticed that `test_drop_frees_space_on_a_completely_full_disk` had been made to wait for an empty log
  after it had failed once.
- **Symptom.** On a disk of 256 MiB, a batch of 40 MiB that followed a durable one at once was uploaded twice in 4 of 4 traced runs. In the
  failed run it was refused for disk space.
- **Cause.** Its first segments went to the active file, and so kept about 11 MiB of dead ones. The batch fits only without those. A refused
  upload leaves dead segments for the next attempt in the same way.
- **Fix and cost.** Those of `drop-leaves-shared-log-files.md`.
- **Test.** That test has its original workload again. It tolerates one refusal, so `test_removed_segments_leave_space_for_the_next_batch`
  checks the space itself.
