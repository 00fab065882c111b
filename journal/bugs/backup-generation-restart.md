# A control backup that had been unreadable outranked a later one

- **Found by** reading the code, in an independent test of the recovery.
- **Symptom:** after a start at which neither backup file could be read, the next start offered the older backup.
- **Cause:** the generations began at 1 again, and the file with the higher generation wins.
- **Fix:** the first complete backup erases the first record of the other file before it is acknowledged.
- **Cost:** one write and one sync for a node's first backup.
- **Test:** `FileThatWasUnreadableDoesNotOutrankALaterBackup`.
