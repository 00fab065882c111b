# A forked Python worker hung

**Found.** By an independent test of the clients. With a client open in the parent, the worker's own client
neither returned nor raised in 90 s.

**Cause.** gRPC's threads do not exist after `fork`.

**Fix.** The package notices a fork while a client is open, and then raises `InvalidInputError` with the
remedy. The worker still cannot use the cluster.

**Cost.** None.

**Test.** `test_forked_worker_of_an_open_client_gets_an_error`.
