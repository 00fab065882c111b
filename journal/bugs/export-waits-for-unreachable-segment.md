# An export waits without a message while a segment is unreachable

- **Found by** an independent test of the servers. Version 0.3.1 does the same.
- **Symptom.** Both holders of a segment that no replica had fetched were down. An export of another table neither ended nor failed in 75 s. It completes once a holder starts.
- **Cause.** Nodes apply rounds in order, so each replica refuses the read as premature, and `Exporter::ReadExport` turns a refusal into an empty chunk, without a deadline.
- **Fix.** A replica that lacks a round of the snapshot, and whose fetches of a segment have failed 20 times in a row, says so in its refusal and names the holders.
  The gateway then asks each replica. If none answers or is merely busy, the read counts as failed, and the export ends after 10 s as for an unreachable range.
  While the range awaits the copy of a layout change, the gateway asks the replicas of its first stored range in the same way.
- **Not chosen.** A refusal of `begin_export` would miss an export that began earlier. The gateway's control state shows neither which replicas have
  fetched the segment, nor a holder with an empty directory.
- **Cost.** An export also fails, instead of waiting, while all replicas of a range stay cut off from the holders. It notices the end of a layout change's copy up to 1 s later.
- **Tests.** `CutOffReplicasTest.ExportFailsWhileEveryHolderOfTheLastBatchIsDown`, `UnreachableBatchExportTest`.
