# The checks of a restore missed some records, and refused disjoint exports

- **Found by** an independent review of the fixes of the clients.
- **Symptom.** An export in `region=1` replaced the records of an earlier argument. In a renamed key, a live delete hid a live insert from a repeated session, and the
  second range of a partition was refused. So were exports with `--filter region=N` in `region=N`.
- **Cause.** Each was a special case: partitions were compared only with equal ones, and only outside the export's key, and a range that the table's key could not express was checked by a row count.
- **Fix.** One rule. An export may have the keys that fit its directories and its range, and any other file may have every key. No earlier argument and no record of the table may have such a key.
  The table's keys are converted back to the export's to test that, so the session's own records need no exception.
- **Rejected.** A checksum of the saved keys: one live delete would block the session. A set of them needs memory for each record.
- **Cost.** With a renamed, converted or reordered key, each export reads the keys of the whole table or partition; not timed. A file before a partitioned export is refused even if their keys differ.
- **Tests.** The last four of `test_restore.py`.
