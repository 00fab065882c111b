# Slow concurrent uploads were rejected as too large

- **Found by** an independent test of the guards and limits.
- **Symptom:** eight jobs each streamed one batch slowly. After 12 minutes and 40 MB, batches were
  invalid for exceeding 20,000 segments.
- **Cause:** an idle upload gave its encoder to a waiting one, and cut its few buffered rows into
  segments each time.
- **Fix:** it keeps those rows, under a budget of 1/32 of the gateway's memory. One upload takes at most
  an eighth of that, and can always keep 32 KiB.
- **The same kind, found by reading:** an upload that was never idle but sent little kept its encoder
  until it had filled a segment. It now yields after 1 s.
- **Cost:** that memory, and a copy of the kept rows at each yield. Speed not measured. Paused uploads
  [give it back](paused-uploads-keep-memory.md).
- **Tests:** `UploadTest.SlowUploadsThatShareAnEncoderCutNoSmallSegments` and
  `UploadThatNeverFillsASegmentYieldsItsEncoder`.
