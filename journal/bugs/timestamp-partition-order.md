# Timestamp partitions were applied out of order

- **Found by** a second independent test of the clients.
- **Symptom.** The partition of 09:00:00.5 followed that of 23:00:00, and replaced its row. Offsets were ignored too.
- **Cause.** Dates were ordered by their rewritten text, which has a space or a `T` and keeps the offset.
- **Fix.** They are ordered by their instant.
- **Cost.** None.
- **Test.** Two cases of `test_files_are_applied_in_the_order_of_their_values`.
