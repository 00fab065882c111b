# Concurrent subscriptions to one batch gave a second completion without rows

- **Found by** reading, in an independent test.
- **Symptom.** A plain Flight client that subscribed to a batch twice at once could get `complete`, and then `complete` again without the rows.
- **Cause.** Both calls announced the batch at their start. The first completion closed it in the encoder, which then discarded the rows of the second subscription.
- **Fix.** A batch does not complete on a stream while a call that subscribes it there is running. One completion then answers all of them.
- **Cost.** None measured.
- **Test.** `RepeatedSubscriptionTest`.
