# A one-way partition delays refusals, and `status` can miss it

- **Found by** a run of the history checker, in which batches timed out for about 8 s (`history-checker-runs.md`), and then by a test
  with proxies in front of two of three nodes.
- **Symptom.** While the proxies drop everything towards those nodes, a batch is refused only after 20 s, also with
  `--retry-timeout 1s`. The exit code is 3, as it should be. `status` says "ready, healthy" afterwards. With the other direction
  dropped, also towards the coordinators, `status` names the nodes as down, but the refusal took 20 s too.
- **Cause.** Not traced. A node seems to count as up while its own messages reach the coordinator, and an upload seems to wait for the
  timeout of its call to a holder.
- **Fix.** Open; none was attempted.
- **Tests.** `tests/cluster/test_known_issues_network.py`, expected to fail.
