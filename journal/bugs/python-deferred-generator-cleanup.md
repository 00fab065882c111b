# The generator of a failed call was cleaned up during the repeated call

- **Found by** an independent test of the clients.
- **Symptom.** A generator dropped its DuckDB view in `finally`. After a failed `submit_many`, the repeated call was acknowledged with only some of its rows.
- **Cause.** The exception was stored in futures and variables that its own traceback referred to. That cycle kept the generator until the garbage
  collector ran, and its query then ended the new reader.
- **Fix.** The methods that submit clear the client's finished frames in the traceback. Thread pools, the queue and the session drop their references to
  the exception, and errors are translated by a class instead of a generator.
- **Failed attempt.** Clearing the frames alone left the cycles of `contextlib.contextmanager` and of suppressed errors; 8 of the test's 20 cases failed.
- **Not chosen.** Closing the generator would break a caller that continues with it.
- **Cost.** A post-mortem debugger shows no variables in the client's frames. A program that keeps the generator, or an exception whose frames
  refer to it, still decides when it is cleaned up.
- **Test.** `test_failed_call_leaves_no_generator_to_the_garbage_collector`.
