# A slow link makes a gateway refuse large batches

- **Found** from a report that batches were refused on a slow link while `status` said healthy.
- **Symptom.** With 100 KB/s towards the nodes, one row is saved, but a batch of 300,000 is refused.
- **Cause.** A `StoreSegment` call had a fixed timeout of 5 s, also while its node answered probes.
- **Fix.** The gateway probes the node of a pending large request every second. If the request has not arrived, the reply says when the bulk
  connection last received bytes, and the 5 s count from then. The 10 s of the whole write count from when all hosts that it needs were last
  receiving, so a segment can wait behind those of other uploads. The sender's socket would not show this, because proxies and kernels buffer.
- **Faults.** A node with a hung disk has the request, and a paused or cut-off one does not reply, so neither extends a timeout. Nor does a retry
  extend the write's. The response to a later large request ends the extension of a lost one.
- **Memory.** A copy in transit shares its buffer with the send queue, which kept it beyond the timeout before too. An answer after more than 5 s
  does not lift the limit on a stalled node's pending bytes.
- **Cost.** Probe replies have a new field; with an older node the timeout stays fixed. The calls between nodes, and the reads of exports, keep their fixed timeouts.
- **Tests.** `SlowLinkTest`, `RpcTest.*Transfer*`, `tests/cluster/test_slow_links.py`.
