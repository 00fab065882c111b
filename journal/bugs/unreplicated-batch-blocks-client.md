# A commit without a full backup blocked its client for 250 s

- **Found by** an independent test of the change that makes updates wait for [a full control backup](../acknowledged-backup.md). No release had it.
- **Symptom.** One of two hosts was killed during commits. Calls with `retry_timeout=3` returned after 250 s, with "no coordinator is active".
- **Cause.** The coordinator ended its wait with a failed call. The gateway repeats those for 2 minutes while the coordinator answers its reports, once for the commit and once for the session.
- **Fix.** The coordinator replies with an unknown outcome that names the missing hosts, and the client's own timeout applies.
- **Test.** `SessionWithAnUnreplicatedBatchNamesTheCauseInTime`.
