# A slow link makes a gateway refuse large batches

- **Found** from a report that batches were refused on a slow link while `status` said healthy.
- **Symptom.** With 100 KB/s towards the nodes, one row is saved, but a batch of 300,000 is refused.
- **Cause.** A `StoreSegment` call has a fixed timeout of 5 s, also while its node answers probes.
- **Open. A fix was reverted** (7704023). The gateway probed the node of a pending segment, and its timeouts counted from when that node had last received bytes.
  Such batches were then saved. But an independent test limited only one gateway's links to 100 KB/s: the refusal had been what moved clients to the other gateway.
  Of 6 batches of 20 MB, the command line saved 1 and Python none in 100 s, without an error, where all had taken 31 s and 40 s.
- **What a fix needs.** A client must tell a gateway that it has no faster one left, which the protocol cannot express.
- **Test.** `tests/cluster/test_known_issues_network.py`, expected to fail.
