# An export resumed across a salvage, with old rows

- **Found by** an independent test of the operator's tools.
- **Symptom.** An export of the latest sequence number was interrupted, and an outdated copy was salvaged. `--resume` then exited with 0, with 7,501 rows of that sequence number and 52,499 older ones.
- **Cause.** The salvage changed the table's contents, but the latest sequence number had to stay exportable. One number then described two versions. With two hosts, no batch can commit in between, so this was the usual case.
- **Fix.** Such a salvage appends an empty batch, as `add-column` does, and the table is exportable only from that one on.
- **Cost.** One sequence number per salvaged range. The transition applies from version 9 of the control log.
- **Test.** `SalvagedHistoryTest.OutdatedCopyEndsTheLatestSequenceNumber`.
