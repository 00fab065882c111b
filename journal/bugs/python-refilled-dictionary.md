# A refilled dictionary turned an insert into a delete

- **Found by** an independent audit of our assumptions about libraries.
- **Symptom.** A reader yielded `insert 1`, overwrote the dictionary of its `op` column, and yielded `delete 2`. Both records were deleted.
- **Cause.** `pa.concat_batches` served as a deep copy, but it shares a dictionary's values. Only `op` stays a dictionary in messages.
- **Fix.** `copy_messages` copies the dictionary too.
- **Cost.** One copy of the names of the operations per message. Not timed.
- **Test.** `test_every_method_applies_every_operation[refilling_reader]`.
