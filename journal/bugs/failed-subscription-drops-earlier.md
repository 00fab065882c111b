# A failed `subscribe` ended the earlier subscription to the same batch

- **Found by** an independent test of the gateway, with a plain Flight client.
- **Symptom.** A `subscribe` that failed, and that named a batch which the stream already had, left that batch without `complete`. No row was wrong.
- **Cause.** `ResultRouter::Subscribe` removes its batches from `open_sequences` before the command, and put them back only if that succeeded.
- **Fix.** After a failure it puts back those that it had removed.
- **Cost.** None.
- **Test.** `SubscriptionTest.FailedSubscriptionLeavesTheEarlierOne`.
