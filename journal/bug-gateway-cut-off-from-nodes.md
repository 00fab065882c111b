# Clients keep using a gateway that is cut off from the nodes

- **Found by** an independent test of the fixes for cut-off gateways (`bug-cut-off-gateway.md`).
- **Symptom.** One gateway reaches its clients and the coordinators, but cannot send to any node. Although the clients know a healthy
  gateway, `submit` exits with 3 ("cannot save the batch on 2 hosts"), and exports fail after about 55 s. If nothing can connect to the
  gateway's `--listen` port instead, `submit --results`, `execute` and `execute_many` had not ended after 170 s. `status` says healthy.
- **Cause.** By reading: these refusals are not among the errors for which `GatewayPool` excludes a gateway, and one try takes longer
  than the CLI's retry timeout. Result streams end only when the gateway loses the coordinators, and their heartbeats count as progress.
- **Fix.** Open; none was attempted.
- **Test.** `tests/cluster/test_known_issues_gateways.py`, expected to fail.
