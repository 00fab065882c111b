# A recovery used the prefix of a damaged control backup

- **Found by** an independent test of the operator's tools.
- **Symptom.** etcd's data was lost, one bit of one host's control backup was flipped, and the other host was away. `recover` exited with 0 and kept 10 of 20 acknowledged batches. They stayed lost when the intact host returned.
- **Cause.** A node takes a bad record for the torn end of its file, and offered the records before it. The recovery counted that host as present, although it no longer had what it had acknowledged.
- **Fix.** At its start, a node looks at every page of both files for headers with a later position, and offers the latest one too. The recovery counts it as missing unless the chosen backup contains that position.
  An unreadable file may have any position.
- **Cost.** A start reads both files once more, in large requests. A torn last record cannot be told from a damaged one, so a power loss during that write also makes the host count as missing if no other backup has the entry.
- **The first fix was incomplete.** A second independent test overwrote or truncated the end of the file, so that no later header was left. Each write now ends with an empty record in the same request, and a flag in the
  record before it says so, which exempts the files of earlier releases. Without that marker the lost position is unknown, so the node counts as missing, but only if another one is: a power loss may tear the marker on every holder.
  That costs 4 KiB per write. A separate file with the position was rejected, because it doubles the requests of a holder that small batches already bring near a cap of 200 per second.
- **So was the second.** A third test removed the whole newer file, and the older one still had its marker. A replacement now erases that marker, with one more write and sync.
- **Open, as its price.** That test also cut the power between a write and its sync, on ext4. The record had replaced the old marker, and the new marker read as zeros. With one other host lost, `recover` then needs
  `--allow-missing-hosts`, which keeps every batch. Those are the bytes of a backup whose later records are erased, so the refusal stays. `RecoveryLacksOneHostAfterAPowerLoss*` is the expected failure.
- **Limit.** A node that loses both files and nothing else, or whose disk is rolled back, leaves no trace. Nor does a recovery wait if every holder is present and has lost its marker.
- **Tests.** `RecoveryWaitsForTheIntactBackupBesideADamagedOne`, `DamagedRecordsLeaveTheirLatestPosition`, `ErasedLastRecordsLeaveNoEndMarker`, `ReplacedBackupHasNoEndMarker` and `UnreadableFileMayHaveAnyPosition`.
