# `execute_resumable(session=None)` applied its batches on every run

- **Found by** a second independent test of the clients.
- **Symptom.** With a name from an unset environment variable, a repeated job overwrote later updates.
- **Cause.** `BatchExecutor` takes None for a temporary session.
- **Fix.** A `session` that is no string is invalid.
- **Cost.** None.
- **Test.** `test_resumable_job_needs_a_session_name`.
