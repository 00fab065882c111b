# Python crashed at exit with an unfinished `execute_many`

- **Found by** repeated exits, in a test of the fix in `python-pipeline-outlives-client.md`.
- **Symptom.** With 0.3.0, 1 of 108 such programs ended with SIGSEGV.
- **Cause.** The interpreter's finalization closed the generator, which cancelled its result stream but could no longer join the daemon
  thread that read it. pyarrow then took the GIL of a freed interpreter, to raise that call's error.
- **Fix.** An exit handler closes every open result stream before the finalization.
- **Cost.** An exit waits for a stream that is connecting to a silent gateway.
- **Test.** `test_result_stream_ends_before_the_interpreter`.
