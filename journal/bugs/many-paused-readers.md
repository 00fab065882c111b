# Many paused readers delay active readers of the same keys

- **Found by** an independent test of the storage fixes, also in 0.3.1.
- **Symptom.** Three nodes with `--memory 64MiB`, and 150 paused readers of whole-table ranges with 8 MB of 100-byte records each. Two active
  readers of the same range took 60 s, until the gateway reset the paused streams, instead of 0.1 s. With 256 MiB they took 7 s. Lookups stayed
  under 1 s, and no row was missing. Nodes peaked at 75 to 104 MiB.
- **Cause of the delay.**
  1. The sweep advances all ranges over a key together, so an active reader gets a row only when the paused ones' copies of it have left the
     outbox. No stream reaches its spool quota of 28 MiB. The limit on the sweep's waiting time suspends every stream beyond its credit, the
     active ones too, and the next cycle resumes them all. Both active readers had the same row count in almost every sample.
  2. A step of the sweep is divided among the streams, and `ResultOutbox::SpoolChunk` writes one chunk at a time: about 4 KiB per write here.
  3. For each write, `SpoolChunk` searches every slow stream's queue for a chunk in memory, past all its spooled ones. The total is quadratic:
     it took 84% of a busy node's CPU samples, and the writes fell from about 6,000 to 1,000 per second. On tmpfs the delay was 60 s too.
- **Cause of the peaks.** They came when the streams were reset, together with the reads of the spool. The gateway accepts and discards the
  rows of a closed stream until its id is fenced. By the code, each `DeliverStream` task then loads up to 512 KiB from the spool, which
  `memory_bytes_` does not count: up to 75 MiB for 150 streams.
- **Fix.** The rows that neither a stream's queries nor its reader justify share one spool budget, so paused streams are suspended early. One
  write takes the chunks of all slow streams. Deliveries read back at most the outbox's size together. [The figures](../result-delivery.md#slow-and-paused-readers)
  show that the budget removes the delay, and the larger writes alone do not.
- **Test.** `SpoolTest.PausedReadersDelayNoReaderOfTheSameKeys`: beside 20 paused streams, a range took 25 s of virtual time, and must take under 10 s.
  `PausedReadersDelayNoOtherStream` missed the bug because it sends only lookups, which stay within their credit.
- **The peaks have no test.** One that cancels 150 or 300 paused streams of a single node took 45 to 50 s, and exceeded 64 MiB in 2 of 3 runs
  (67 and 69 MiB). With records of 32 KB it took 18 s and stayed within the limit. It was not kept.
