# A one-way partition delays the first refusal

- **Found by** a run of the history checker, in which batches timed out for about 8 s (`history-checker-runs.md`), and then by a test
  with proxies in front of two of three nodes.
- **Symptom.** While the proxies drop everything towards those nodes, a batch is refused only after about 20 s, also with
  `--retry-timeout 1s`. The exit code is 3, as it should be.
- **Cause.** A node counts as up while its own messages reach the coordinator. Each gateway that the client tries waits for the timeouts
  of its own calls.
- **Fix.** Partial: a gateway now remembers such nodes, so `status` is degraded, and its later refusals take no time
  (`bug-gateway-cut-off-from-nodes.md`). The first one still takes up to 10 s per gateway.
- **Test.** `tests/cluster/test_known_issues_network.py`, expected to fail.
