# A repeated session could not pass its saved batches on a full disk

- **Found by** an independent test of the promises.
- **Symptom.** While inserts were refused for space, a repeated `submit --session` exited with 4 each time. It wrote no result, and did not apply appended deletes.
- **Cause.** A repeated batch was stored in full before its digest was compared, and its inserts were refused like new ones.
- **Fix.** A gateway stores no segment of a batch whose counter it knows to be saved, and proposes only the digest. That commit names no table, so it is refused if the session has been replaced meanwhile.
  A gateway that does not know the session yet learns it from the failed upload, and the client's retry succeeds.
- **Cost.** None. The formats are unchanged.
- **Tests.** `RepeatedBatchTest`.
