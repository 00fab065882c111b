# `cluster init` succeeded beside the running nodes of a cluster

- **Found by** an independent test of the operator's tools.
- **Symptom.** The coordinators started on empty directories while `init` waited for them. It created a cluster, although all nodes ran with their data.
- **Cause.** The creation looked for the nodes' offers, but did not wait for them, as a recovery does.
- **Fix.** It waits 3 s within one term. The first `cluster start` of a local cluster does not, because it starts no node before the creation.
- **Cost.** `cluster init` takes 3 s longer.
- **Left.** Nodes that are stopped or cut off offer nothing; see [undetectable rollbacks](../undetectable-rollbacks.md#a-creation-on-unmounted-disks).
- **Test.** `ClusterCreationTest.InitThatWaitsForTheCoordinatorsIsInvalidBesideRunningNodes`.
