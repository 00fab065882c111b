# A scan over deleted keys was refused as stalled

- **Found** by reading `RangeServer`.
- **Symptom.** A scan that read for 30 s without a row, as over deleted keys or records later than its snapshot, was refused as making no
  progress. By reading, an export or backfill then started the same scan on the other replica and retried, so it did not fail.
- **Cause.** The tree returns empty chunks during such a read, and the timeout measured the time since the last chunk with rows.
- **Fix.** Every chunk restarts the timeout.
- **Test.** `SlowRangeServerTest.ScanThatYieldsEmptyChunksIsNotRefused`.
