# Paused uploads made a slow one reach the limit on segments

- **Found by** reading the fix in [slow-uploads-segment-limit.md](slow-uploads-segment-limit.md).
- **Symptom.** Beside more than eight paused uploads through one gateway, a slowly sent batch was cut into segments of about 32 KiB, and so
  could be rejected as too large after some 300 MB.
- **Cause.** A paused upload kept its part of the memory for incomplete segments for up to 10 minutes.
- **Fix.** While less than an eighth of that memory is free, an upload that has paused for 5 s stores its rows as a segment.
- **Cost.** Such an upload has one more segment per pause, which reaches the limit after 27 hours at the earliest.
- **Left.** Uploads that all keep sending slowly divide that memory, so with more than eight their segments are smaller than 1/256 of the gateway's memory.
- **Test.** `UploadTest.PausedUploadsLeaveMemoryForTheRowsOfASlowOne`.
