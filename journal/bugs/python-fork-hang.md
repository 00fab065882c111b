# A forked Python worker hung

**Found.** By an independent test of the clients. With a client open in the parent, the worker's own client
neither returned nor raised in 90 s.

**Cause.** gRPC's threads do not exist after `fork`.

**Fix.** The package notices a fork while a client is open, and then raises `InvalidInputError` with the
remedy. The worker still cannot use the cluster.

**Cost.** None.

**Test.** `test_forked_worker_of_an_open_client_gets_an_error`.

**Follow-up.** An independent test found that workers also hung after every client was closed. gRPC stops in
the background, and only once no reader is referenced. Tracking the readers was not enough. The first fork after
the last close now waits up to 3 s for gRPC's threads to end, and the child gets the error if they remain. They
are recognized by name, so those of another copy of gRPC in the process count too.
