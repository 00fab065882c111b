# A gRPC `retryPolicy` applied a batch twice

- **Found by** an independent test of the clients' histories.
- **Symptom:** a plain Flight client's batch without a session was saved, its replies were lost, and gRPC
  sent it again. That revived a record which had been deleted in between. The client saw no error.
- **Cause:** the gateway sent the response headers to stop retries, but they do so only once they arrive.
- **Fix:** gRPC marks a retry with `grpc-previous-rpc-attempts`. Such a `DoPut` without a session gets
  `unknown:`. Waiting for a ping after the headers would cost each batch a round trip, and would only
  show that the client's transport has them, not its retry logic.
- **Cost:** the gateway cannot tell how the earlier attempt ended, so a retry after a failed connection
  attempt gets `unknown:` too. With a session, every retry works.
- **Test:** `tests/cluster/test_grpc_retry.py`.
