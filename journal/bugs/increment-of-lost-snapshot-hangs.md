# An increment since a lost snapshot neither ended nor failed

- **Found by** an independent test of the fixes of the tree, before any release had it.
- **Symptom.** After `--salvage` had lost a snapshot, `export --at` failed as documented, but `export --since` was still running after 120 s.
- **Cause.** Only the creation of a pin checked `is_lost`, and an increment reads the snapshot's own pin. At first it therefore [omitted changes](salvage-serves-later-rows.md).
  Once the nodes [refused that stamp](released-export-reads-later-rows.md), the gateway took each refusal for a busy replica.
- **Fix.** `Exporter::FindExport`, through which every use of a pin goes, returns the error of `export --at`. That covers the start of an increment, a resumed one, a ticket, and one that
  is open during the salvage. The gateway now rejects each pin that a node refuses, and it refreshes its state after a refusal, so such a retry ends.
- **Cost.** None.
- **Test.** `SalvagedHistoryTest.ChangesSinceALostSnapshotFail`.
