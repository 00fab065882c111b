# A table in the cluster on an empty etcd hid the loss of the old one

- **Found by** an independent test of the operator's tools.
- **Symptom:** etcd lost all data. Empty nodes on two hosts started first, and a job created its table again. The old nodes were then
  ignored: `status` was healthy, `recover` said "intact", and an export had only the new rows.
- **Cause:** a node of another cluster halts only a cluster that has never had a table. Otherwise its offer was dropped without a trace.
- **Fix, in part:** `status` is degraded and `recover` refuses while such nodes call, and both name the cause and the remedy.
- **Open:** the new cluster still serves. Before an old node calls, nothing tells it from a cluster that is really new. Afterwards, nothing
  tells it from a cluster whose coordinators' addresses another cluster's nodes were given by mistake.
- **Not chosen:** a halt once the other nodes are the majority. After that mistake it would stop an intact cluster, and the advised
  recovery would replace it.
- **Cost:** one field in `status`. A stray node keeps a cluster from being healthy.
- **Tests:** `LogIsNotCalledIntactBesideANodeOfAnotherCluster`, and the expected failure `test_old_nodes_halt_a_new_cluster_with_a_table`.
