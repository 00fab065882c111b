# An export neither completes nor fails while a striping lacks hosts

- **Found by** an independent test of the servers, in a campaign of random faults. Version 0.3.1 does the same.
- **Symptom.** With three copies, two of four hosts went down during a striping. No shard was unreachable, but an export of that table waited
  without a message until a third host returned.
- **Cause.** The striping's copy needs `replication_factor` hosts for its log segments. `Exporter::ReadInterval` refuses the range until the
  copy is ready, and `ReadExport` turns each refusal into an empty chunk, without a deadline.
- **Fix.** While too few hosts can take the copy, `ReadInterval` returns an error that is no refusal, so the export fails after 10 s and names the cause. A first attempt used
  `CapacityError`, which is how refusals are represented, and changed nothing.
- **Test.** `ExportWithOneHostTest.FailsWhileAStripingCannotSaveItsCopy`, which timed out without the fix.
- **Cost.** An export that would have gone on after the hosts' return needs `--resume` if that takes longer than its `--retry-timeout`.
