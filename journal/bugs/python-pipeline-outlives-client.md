# An `execute_many` that outlived its client left its results pinned

- **Found by** an independent test of the fix in `python-results-in-flight.md`.
- **Symptom.** An unfinished iterator was closed after its client, or was still open at exit. Its results kept old versions for an hour.
  An export that was closed after its client kept its pin too.
- **Cause.** A closed client refused the calls that release them. A generator that is suspended at exit may never run again.
- **Fix.** After `Client.close`, a release uses a temporary connection. An exit handler closes the sessions of unfinished iterators and
  cancels their queries. A closed session is not retried, since opening it again would apply its first batch twice.
- **Not chosen.** Cancelling in `Client.close` would also end a result that an error in another thread's loop tells it to read.
- **Cost.** Two calls at such an exit, each through up to four gateways during an outage. A killed process still leaves its pins.
- **Tests.** `tests/cluster/test_python_cleanup.py`.

**Regression, from an independent test of the fix.** An `atexit` handler that was registered before `import buftree` ran after the streams were closed, and could not
finish an `execute_many`. The cleanup now runs when `atexit` releases a handler's argument, which CPython does after all handlers and before it stops
daemon threads. The test is `test_exit_handler_from_before_the_import_can_finish_a_pipeline`. `test_result_stream_ends_before_the_interpreter` had used
such a handler as its probe, and now runs the handlers itself.
