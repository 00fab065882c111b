# `submit` advised a repetition that applied files twice

- **Found by** an independent test of the fix in `forgotten-session-hang.md`.
- **Symptom.** Another client closed the session during `submit`. The error said that a repetition "applies no file twice", and the
  repetition saved the first file again.
- **Cause.** Every unknown outcome got that advice.
- **Fix.** For a session that is known to be forgotten, the error says not to repeat the command.
- **Cost.** None.
- **Test.** `test_repetition_of_a_forgotten_session_is_not_advised`.
