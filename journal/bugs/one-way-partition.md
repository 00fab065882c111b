# A one-way partition delays the first refusal

- **Found by** a run of the history checker, in which batches timed out for about 8 s (`history-checker-runs.md`), and then by a test
  with proxies in front of two of three nodes.
- **Symptom.** While the proxies drop everything towards those nodes, a batch is refused only after about 20 s, also with
  `--retry-timeout 1s`. The exit code is 3, as it should be.
- **Cause.** A node counts as up while its own messages reach the coordinator. Each gateway that the client tries waits for the timeouts
  of its own calls.
- **Fix.** A gateway remembers such nodes (`gateway-cut-off-from-nodes.md`). It starts to probe a holder at the hedge timeout, and the
  coordinator tells all gateways the nodes whose probes have failed at any of them. They then probe concurrently instead of in turn.
- **Left.** The first refusal takes at least the 7 s that tell a partition from a pause. `--retry-timeout` does not end an attempt.
- **Cost.** One probe per slow copy, and one per gateway when a node's probes start to fail. Not measured.
- **Test.** `DisconnectedGatewayTest.GatewaysDetectACommonPartitionConcurrently` allows 10 s of virtual time. It replaces the test with
  proxies, which allowed 12 s of wall time and passed with the fix.
