# The unacknowledged batch of `submit_atomic` could not be submitted again

- **Found by** an independent test of the clients.
- **Symptom.** After a failure, `unacknowledged_batches` held the protocol's lists of structs, which no method accepts. The caller's readers were consumed.
- **Cause.** The queue held the combined stream.
- **Fix.** It holds a dict of each table's rows, and every upload combines them.
- **Cost.** A retry builds the lists again, without copying values.
- **Test.** `test_unacknowledged_atomic_batch_can_be_submitted_again`.
