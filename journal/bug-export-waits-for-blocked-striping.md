# An export neither completes nor fails while a striping lacks hosts

- **Found by** an independent test of the servers, in a campaign of random faults. Version 0.3.1 does the same.
- **Symptom.** With three copies, two of four hosts went down during a striping. No shard was unreachable, but an export of that table waited
  without a message until a third host returned.
- **Cause.** The striping's copy needs `replication_factor` hosts for its log segments. `Exporter::ReadInterval` refuses the range until the
  copy is ready, and `ReadExport` turns each refusal into an empty chunk, without a deadline.
- **Open.** No fix was tried. `ReadInterval` could return an error instead while too few hosts are up.
- **Test.** `tests/cluster/test_known_issues_outages.py`, expected to fail.
