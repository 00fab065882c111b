# A chain of exports accepted the changes of a diverged copy

- **Found by** an independent test of the operator's tools.
- **Symptom:** a full export of one cluster and the changes of its copy, which had taken other batches, gave a table that neither
  ever had. Separately, the client of 0.3.2 restored changes as a whole table.
- **Cause:** the chain compared the table's id and the sequence number, which copies share. The manifest of changes had version 1.
- **Fix:** the tickets and the manifest of changes carry the id of their snapshot's batches, which must be the one in the
  preceding export's `lineage`. That manifest has version 2. Version 1 is still read, and its changes cannot be checked in this
  way.
- **Cost:** clients up to 0.7.0 cannot restore new exports of changes.
- **Tests:** `test_changes_of_a_diverged_copy_continue_no_chain` and `test_only_changes_have_a_new_manifest_version`.
