# A slow link makes a gateway refuse large batches

- **Found** from a report that batches were refused on a slow link while `status` said healthy.
- **Symptom.** With 100 KB/s towards the nodes, one row is saved, but a batch of 300,000 is refused.
- **Cause.** A `StoreSegment` call has a fixed timeout of 5 s, also while its node answers probes.
- **A first fix was reverted** (7704023). The gateway probed the node of a pending segment, and its timeouts counted from when that node had last received bytes.
  Such batches were then saved. But an independent test limited only one gateway's links to 100 KB/s: the refusal had been what moved clients to the other gateway.
  Of 6 batches of 20 MB, the command line saved 1 and Python none in 100 s, without an error, where all had taken 31 s and 40 s.
- **Fix.** A call's timeouts restart while its peer is receiving a large frame, or answers earlier ones. Every 10 s a slow write asks up to three other gateways
  whether their writes are slow too. If one says no, the batch is refused as before, and the client moves on. Otherwise the write continues. So the last gateway
  that a client tries waits, and the protocol is unchanged.
- **A gap in that fix.** A client's concurrent uploads share one rotation, so a refused batch could return to the slow gateway, and then count as refused by two.
  The test failed once in that way, by reading. The refusal now has the reason of a gateway that is cut off, which clients avoid for a while.
- **More than four gateways.** If all were slow and some idle, a batch was refused until each had been tried once, because an idle gateway counted as fast. A gateway now asks 16
  neighbors, and tells those with a recent fast write of a similar size from idle ones. Once three are slow and none is fast, it continues. The cost: a client whose first four
  gateways are slow waits there, even if an idle one would be fast. `SlowWritePolicyTest` has both cases.
- **Tests.** `tests/cluster/test_slow_network.py`, with all links slow and with those of one gateway.
- **A second gap.** `test_batch_is_saved_over_slow_links` failed twice on a busy machine. By reading, a copy that had failed earlier, as during the start, marked its node until
  the next success. A slow write to that node was then refused after 10 s, without marking its gateway as slow, so the other gateway refused too. A node that is receiving
  the write's own copy now counts as slow. The failure was not reproduced, so this cause is unconfirmed.
- **The test's proxy.** On a shared machine, 1 of 26 runs with that fix failed, with "too few answer it". The proxy held each new connection's handshake while it searched
  `/proc/net/tcp` for the connecting process: up to 2.3 s at load averages of 75 to 100, and the failure, in which it was not timed, was at 135. A handshake has 3 s, and every reconnection repeated the search,
  so the gateway was cut off. A sleep of 3.1 s there gave the same error, and one of 1.5 s passed. Such a stall also explains the failed copies of the second gap.
  The proxy now asks the kernel for the one socket, which took 0.1 ms.
