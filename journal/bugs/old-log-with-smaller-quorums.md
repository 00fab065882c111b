# A copy of etcd from 0.6.0 could serve with three copies

- **Found by** the analysis in [the fence's journal](../term-fence.md#empty-directories-with-three-copies), which took it for undetectable.
- **Symptom.** By reading: under 0.6.0, two of four hosts admit a fifth, and the three save batches. An earlier copy of etcd is restored under a later release. One of the two starts empty, and the other
  and the fifth stay down. The term served without those batches.
- **Cause.** On four hosts an empty directory counts for the majority, because two of four can no longer admit a host. The old log did not show that they once could.
- **Fix.** The version of its last entry does. Until a term has served after an upgrade, an empty directory counts as silent if there are more than two copies. A flag in the state keeps that across takeovers.
  0.6.0 and 0.7.0 have the same version, so it applies to both.
- **Cost.** An upgrade with three copies, while two of four hosts are empty or lost, needs a recovery with `--allow-missing-hosts`.
- **Test.** `TermFenceTest.LogOfAnEarlierReleaseIsNotFencedWithoutTwoOfFourHosts`. It was not run on real processes.
