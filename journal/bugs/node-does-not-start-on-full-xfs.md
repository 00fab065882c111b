# A node did not start on a full XFS

- **Found by** an independent test of the storage, on loop devices.
- **Symptom.** Every start exited with `cannot open '.../result-spool': No space left on device`. A node that does not run cannot free its disk by a dropped table.
- **Cause.** Each start removed the spool and created it again. ext4, tmpfs and the simulator create an empty file on a full disk, but XFS does not.
- **Fix.** An existing spool is opened, and its pages are released. A start creates no other file that it needs.
- **Test.** `RestartsOnAFullDiskDoNotStopCommitsWithoutASpareHost`, whose simulated disk refuses new files.
