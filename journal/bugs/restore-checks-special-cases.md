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

## Two bugs of that rule

An independent test of the rewritten checks found both. `test_submit_paths.py` has a test of each.

- Changes could lack a column of the table if the command's last export had it, even an unrelated one, and then nulled live values. Only the end of their own chain counts now.
- A key that does not convert back counts as inside the range, so half a second in June refused January's export of whole seconds. A timestamp key now keeps the order, and only the range is read.

It also found that 300 partitions take 4.1 s to restore, against 1.0 s with 0.7.0, in one run on shared cores. Each partition's keys are now checked.
