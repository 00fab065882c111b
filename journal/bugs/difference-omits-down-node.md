# "Replicas differ" omitted a node that was down

- **Found by** reading.
- **Symptom.** `status` said that the outdated replica "is one of" the running nodes that differ. With the outdated node down, it named only the intact one.
- **Cause.** It lists nodes by a counter, which only running nodes report.
- **Fix.** The line also names the nodes that are down.
- **Test.** `ClusterHealthTest.DifferenceOfReplicasNamesTheNodesThatAreDown`.
