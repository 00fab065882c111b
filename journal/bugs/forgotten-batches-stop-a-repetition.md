# A session of more than 65,536 files could not be repeated

- **Found by** an independent test of the limits.
- **Symptom.** The repetition failed at its first file with "the session no longer remembers batch 0", and advised another repetition.
  A restore of that many parts could not continue at all, because they go in a shuffled order.
- **Cause.** The session keeps the digests of its last 65,536 batches, or fewer at its quota. The client took that error for a transient one.
- **Fix.** The error has the reason `batch_forgotten`. `submit` does not retry it, and names the first file that the session has not saved.
- **Failed attempt.** The restore of one export accepted its forgotten parts once all remembered ones had been found equal. But an unchanged part has the same
  bytes in every export: a second independent test restored a later export under the same session, which exited with 0 and kept an old record. It was removed.
- **Not chosen.** Skipping forgotten files of any command: nothing shows that an arbitrary file equals the one that was saved in its position.
- **Cost.** The rest needs a new session. The reason is part of the outcomes of control version 9.
- **Tests.** `test_forgotten_batches.py`.
