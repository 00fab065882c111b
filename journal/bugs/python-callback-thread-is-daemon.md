# A thread that a result's callback started was killed at exit

- **Found by** an independent test of the second fix in `python-daemon-thread-prevents-exit.md`. No release had it.
- **Symptom.** A program exited with 0 before its thread had stored a result.
- **Cause.** Callbacks ran in daemon threads, and `threading.Thread` inherits that flag.
- **Fix.** Only the stream of a pipeline, which has no callbacks of the user, always has daemon threads.
- **Test.** `test_thread_that_a_result_callback_starts_is_no_daemon`.
