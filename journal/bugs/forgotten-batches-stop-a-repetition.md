# A session of more than 65,536 files could not be repeated

- **Found by** an independent test of the limits.
- **Symptom.** The repetition failed at its first file with "the session no longer remembers batch 0", and advised another repetition.
  A restore of that many parts could not continue at all, because they go in a shuffled order.
- **Cause.** The session keeps the digests of its last 65,536 batches, or fewer at its quota. The client took that error for a transient one.
- **Fix.** The error has the reason `batch_forgotten`. `submit` does not retry it, and names the first file that the session has not saved.
  The restore of one export continues instead. It reports the forgotten parts as saved only once all remembered ones have been found equal.
- **Not chosen.** Skipping forgotten files of any command: nothing shows that an arbitrary file equals the one that was saved in its position.
- **Cost.** The original sequence numbers of those parts are not printed. The reason is part of the outcomes of control version 9.
- **Tests.** `test_forgotten_batches.py`.
