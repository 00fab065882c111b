# Clients kept using a gateway that was cut off from the nodes

- **Found by** an independent test of the fixes for cut-off gateways (`cut-off-gateway.md`).
- **Symptom.** One gateway reached its clients and the coordinators, but could not send to any node. Although the clients knew a healthy
  gateway, `submit` exited with 3, and exports failed after about 55 s. If nothing could connect to the gateway's `--listen` port instead,
  `submit --results`, `execute` and `execute_many` had not ended after 170 s. `status` said healthy, as it did for nodes behind a firewall.
- **Cause.** Only reports to the coordinator decided who is up. Nothing checked the links between gateways and nodes, and clients did not
  avoid a gateway for these refusals.
- **Fix.** After a failed call, and while its streams get no rows, a gateway probes nodes, and each node calls it back (`NodeProber`). After
  7 s of failures it refuses the work that needs those links, with an error for which both clients avoid it. It reports the number of such
  nodes, which makes the cluster degraded.
- **Failed attempts.** Under a long `--node-timeout`, paused nodes ended the streams too, which `test_late_results_stay_late_after_a_takeover`
  showed. Failures now count only while the node reports to the coordinator. At first an export only changed its error after the usual 10 s. Its waiting reads held the gateway's memory, so uploads
  behind them took 40 s. A read of replicas that are known to be unreachable now fails at once.
  An independent test of the fix found that a gateway with one broken link kept refusing streams after the other nodes had returned from an
  outage, because it probed only while a stream waited. It now also probes while it refuses them.
- **Cost.** Two new calls. A gateway whose streams wait for rows makes one probe in 1 to 2 s. An idle cluster does not probe, so it notices
  a broken link only when it is used. Speed was not measured.
- **Tests.** `DisconnectedGatewayTest`, `tests/cluster/test_unreachable_addresses.py`.
