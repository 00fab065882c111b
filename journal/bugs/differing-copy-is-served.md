# The outdated one of two differing copies was served

- **Found by** an independent test of the operator's tools.
- **Symptom.** `status` reported replicas that differ after an upgrade from 0.2.0. The intact node was then down for 6 s during a drain, or had damaged blocks, and exports gave outdated rows.
- **Causes.** Any node that was down and draining counted as given up. A damaged copy counted as absent, and was replaced from the other. Known differences were kept only in memory.
- **Fix.** The control state records whether a drain was requested while the node was down. Differences are part of the checkpoint, and damage neither releases nor replaces such keys.
- **Also.** `purge` waited for those keys without end, since the comparison holds their horizon. It now names that cause.
- **Cost.** A node that fails during its drain must be drained again before an uncompared copy is served.
- **Tests.** `RewrittenBlockTest.OutageOfADrainingNode*` and `DamageReleasesNoDifferingCopy`; `test_export_and_purge_of_differing_replicas_fail`.
