# A removed node's memory limited all later batches

- **Found by** an independent test of the promises.
- **Symptom.** After a node of 16 MiB was drained and removed, 100 million inserts into nodes of 256 MiB were rejected as more than 20,000 segments.
- **Cause.** Gateways derived the segment size, and the size of an urgent batch, from the smallest memory in all node records. A removed node keeps its record.
- **Fix.** Both ignore removed nodes. A node that is only down still counts, because it may return.
- **Cost.** None.
- **Test.** `NodeRecordTest.MemoryOfARemovedNodeDoesNotLimitSegments`.
