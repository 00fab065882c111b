# A dozen paused readers stopped all other results

- **Found by** an independent test of the storage core.
- **Symptom.** A lookup in another table took 45 s with 0.2.0, and 11 s with the limits per stream.
- **Cause.** The chunk that each stream was delivering could not be spooled for as long as its gateway had no room, and a dozen
  filled the outbox. The sweep's wait was limited per stream, so many streams could take all its time. And the probe of a paused
  stream delayed the reply to the other streams of its call by 250 ms.
- **Fix.** A refused chunk may be spooled while the node probes the gateway. The waits for all streams beyond their credit count
  together. The gateway answers a probe at once.
- **Cost.** A refused chunk may be read from the spool again. The lookup now takes 0.2 s.
- **Test.** `SpoolTest.PausedReadersDelayNoOtherStream`.
