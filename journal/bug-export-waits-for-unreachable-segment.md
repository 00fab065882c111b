# An export waits without a message while a segment is unreachable

- **Found by** an independent test of the servers. Version 0.3.1 does the same.
- **Symptom.** Both holders of a segment that no replica had fetched were down. An export of another table neither ended nor failed in 75 s. It completes once a holder starts.
- **Cause.** Nodes apply rounds in order, so each replica refuses the read as premature, and `Exporter::ReadExport` turns a refusal into an empty chunk, without a deadline.
- **Open.** No fix was tried. The coordinator could refuse `begin_export` as it refuses queries, but an export that began before the holders went down would still wait.
- **Test.** `CutOffReplicasTest.ExportFailsWhileEveryHolderOfTheLastBatchIsDown`, expected to fail.
