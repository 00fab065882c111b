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

## A node that restarted with its replicas was not probed

- **Symptom.** It was up behind a closed port, and an idle cluster was healthy, although exports could not read that copy.
- **Fix.** Every registration is probed, each by a task of its own, so that a closed port delays no other node. The coordinator also probes one node in turn every 250 ms.
  A node that reports after its probe has failed has `is_port_closed`, and the cluster is degraded. A node that is up stays up, because it still answers queries.
- **Cost.** One call per registration, and four per second at any size. With 1,000 nodes, a port that closes later is therefore noticed only within 250 s.

## A large cluster noticed a closed port late

- **Fix.** Each interval probes as many nodes as give every one its turn within 7 s.
- **Cost.** 144 calls per second at 1,000 nodes, by calculation. The coordinator's connections to them no longer reach their idle timeout; it already opened all of them at the registrations.
- **Test.** `ClosedPortTest.StatusShowsClosedPortsOfALargeClusterWithinTenSeconds`.
