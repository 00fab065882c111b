# A table in the cluster on an empty etcd hid the loss of the old one

- **Found by** an independent test of the operator's tools.
- **Symptom:** etcd lost all data. Empty nodes on two hosts started first, and a job created its table again. The old nodes were then
  ignored: `status` was healthy, `recover` said "intact", and an export had only the new rows.
- **Cause:** a node of another cluster halts only a cluster that has never had a table. Otherwise its offer was dropped without a trace.
- **Fix, in part:** `status` is degraded and `recover` refuses while such nodes call, and both name the cause and the remedy.
- **Open:** the new cluster still serves. Before an old node calls, nothing tells it from a cluster that is really new. Afterwards, nothing
  tells it from a cluster whose coordinators' addresses another cluster's nodes were given by mistake.
- **Failed attempt:** a halt once the other cluster's nodes are as many as its own. On five real nodes it halted the new cluster, which stayed halted
  after the old nodes had stopped. `recover --allow-missing-hosts` with all nodes then restored the old cluster, and the new table with its acknowledged
  batch was gone. A cluster that was created again on purpose, and whose former nodes start by mistake, has the same files and messages, so no rule can
  halt only one of the two. The change was not kept.
- **Not chosen:** refusing requests only while such nodes call. It would still not protect the batches from before they start, and one
  misconfigured process would stop a healthy cluster, which is promised to serve without any one host. A threshold on their number has the same
  effect on a cluster that was created again on purpose.
- **Cost:** one field in `status`. A stray node keeps a cluster from being healthy.
- **Tests:** `LogIsNotCalledIntactBesideANodeOfAnotherCluster`, and the expected failure `test_old_nodes_halt_a_new_cluster_with_a_table`.
