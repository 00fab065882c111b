# An erased node got complete replicas after its drain was cancelled

- **Symptom.** In one simulated run, drained and erased nodes had the only complete replicas of some keys, and could never register again.
- **Cause.** `drained` permits erasing a node, but its record stays up until the node timeout. If the drain was cancelled in that time, a new table's
  replicas were complete on it at once, since a node that is up is taken to have a checkpoint. So were the stripes of a layout change, so a table with
  data could be hit too. `CheckOtherCopy` then refused the empty directories.
- **Fix.** Activating a drained node marks it down. It is up again only after a new registration, which shows the directory that it has now.
- **Rejected.** Comparing `mode_index` in `IsKnownToHaveCheckpoint`: layout changes, the choice of holders and the balancer also rely on `IsUp`.
- **Tests.** `CopiesTest.*AvoidDrainedNodesThatStoppedBeforeTheirActivation`.
