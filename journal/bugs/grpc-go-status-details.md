# Older Go clients lost the class of errors with a reason

- **Found by** reading grpc-go's issue 5485.
- **Symptom.** grpc-go from before 2023 reports `INTERNAL`, without the message, if `grpc-status-details-bin` is no `google.rpc.Status`.
- **Cause.** The gateway puts the plain reason code there, which is pyarrow's `extra_info`.
- **Fix.** It omits that trailer if the `user-agent` names grpc-go. The code is still in `x-arrow-status-detail-bin`.
- **Not chosen.** Wrapping or omitting it for all clients changes the documented `extra_info`, which programs compare with the plain code.
- **Cost.** A proxy that replaces the `user-agent` hides such a client.
- **Test.** `test_grpc_go_gets_the_reason_without_status_details`. It replaces an expected failure that required the change for pyarrow too.
