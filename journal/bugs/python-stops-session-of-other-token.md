# `execute_resumable` stopped the loop of another token's session

- **Found by** an independent test of the fix in `python-ended-iterable-truncates-reader.md`, which extended it to loops of tables.
- **Symptom.** A writer and a read-only client in one process used the same table and session name. The first loop raised "a later call has taken over".
- **Cause.** Open loops were registered by table and session name, but a read-only token has its own sessions.
- **Fix.** They are registered by token too. The loop of another token continues if the cluster reports either token as read-only, by denying `list_pins`.
  After any other error it is stopped, which loses no rows.
- **Not chosen.** Comparing only the tokens would miss a job that is repeated with another read-write token, whose sessions are the same.
- **Cost.** Up to two more actions for each open loop of the same table and session name with another token.
- **Tests.** `test_resumable_job_of_a_read_only_token_runs_beside_that_of_a_writer` and `test_resumable_job_stops_that_of_another_read_write_token`.
