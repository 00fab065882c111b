# A repeated Python job failed at an invalid batch that it had skipped

**Found.** By an independent test of the clients. The first run caught `InvalidInputError` and went on. The
repetition got `UnknownOutcomeError` for that batch, after `retry_timeout`.

**Cause.** The next valid batch had taken its counter, and a gateway answers `unknown:` for any failed upload
of a saved counter.

**Fix.** That answer now says whether the upload was invalid. Python then raises `InvalidInputError` at once,
as for other operations under a saved counter, unless this session object has saved that counter itself.
`submit` ends at an invalid file, so it skips none.

**Cost.** None.

**Test.** `test_skipped_invalid_batch_is_invalid_again`.
