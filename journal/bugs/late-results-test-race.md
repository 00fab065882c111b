# The test of late results raced with the pause detector

- **Found by** repeated runs of the cluster tests on a loaded machine.
- **Symptom:** `test_late_results_stay_late_after_a_takeover` waited for "results late", and the state
  stayed "degraded".
- **Cause:** the test paused three nodes one after the other. If the coordinator saw the first one silent
  while its substitute still answered, it rightly demoted it, and that outranks late results.
- **Fix:** the cluster has two nodes with two copies, so neither has a substitute, and the test pauses
  both. Its assertions are unchanged.
- **Cost:** none.

Found by reading, and not seen to fail: `kill_processes` returned once a process had lost its command
line, which can be before its ports and its directory's lock are free. Tests that start the process
again by hand could then fail to bind. It now waits for the last thread.

## Two nodes that pause together

The test failed the same way with two nodes, in 2 of 11 runs. A node counted as paused after 3 s without a report, and as a
substitute until then. The two nodes' last reports are not simultaneous, so in between, the first gave its queries to one that
had been silent for nearly as long. A substitute must now have reported within half that time. The test is unchanged. The cause
is from reading and from the coordinator's log; no test forces that interval.
