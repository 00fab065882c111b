# Levelling moved data to nodes that no gateway reached

- **Found by** an independent test of the operator's procedures.
- **Symptom.** Two added machines with closed inbound ports registered and pulled backfills. Exports then failed with "no replica of an exported
  range answers it". `status` named the gateways, and counted no unreachable shard.
- **Cause.** A node opens the connections for its reports, rounds and backfills itself, so it was up without ever having been called.
- **Fix.** In a cluster with tables, a node without replicas stays `joining` until it has answered a call of the active coordinator. It gets no
  replica from levelling, repairs or new tables until then, `status` names it, and the coordinator logs its address. No format changes.
- **Rejected.** Using the gateways' probes. They begin only after a failed request, when the data may have moved, and a gateway that is itself
  cut off must not stop repairs.
- **Not covered.** A port that is open to the coordinator alone, or that closes later. Those are partitions between gateways and nodes.
- **Cost.** One call per start of such a node.
- **Test.** `ClosedPortTest.AddedNodesGetNoDataUntilTheirPortsAreOpen`.

## Closed ports delayed commits, and a replaced node was not probed

- **Found by** an independent test of that fix.
- **Symptoms.** With 40 added nodes behind a firewall, a submit took up to 10 s. A node that returned behind one with an empty directory was refilled, and `status` was healthy.
- **Causes.** Gateways preferred the joining nodes as segment holders, since they had written least, and each cost a hedge timeout. The probe omitted every node with replicas.
- **Fix.** A joining node is chosen as a holder only if too few responsive nodes are up. A node that registered with an empty or outdated directory is probed too.
- **Cost.** A node that catches up takes no share of the log writes; not measured.
- **Not covered.** A node that is up before the first table exists is not probed. The gateways' probes then make `status` degraded.
- **Tests.** The other cases of `ClosedPortTest`.
- **Open.** A node that restarts with its replicas is not probed, so it is up behind a closed port, and an idle cluster is healthy. Probing those too would open a connection
  from the coordinator to every node after each start of the cluster, which was not tried. `ClosedPortTest.RestartedNodeStaysJoiningWhileItsPortIsClosed` has the expected failure.
