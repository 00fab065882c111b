# `status` was healthy with two coordinators on one host

- **Found by** an independent test of the control plane.
- **Symptom.** `status` said that any one host may fail. After the loss of the host with two coordinators, no batch committed.
- **Cause.** The assessment counted only the hosts of nodes.
- **Fix.** The state is `no spare host` if the loss of one host leaves no majority of the bundled etcd, or with an external etcd no coordinator. Several gateways that all
  run on one host give a warning, as a gateway that is down does.
- **Cost.** None.
- **Tests.** `HostWithoutWhichNoCoordinatorCommitsIsAProblem` and `GatewaysOnOneHostAreAWarning` in `ClusterHealthTest`.
