# Python crashed at exit after a failed or interrupted `submit_many`

- **Found by** an independent test of the clients.
- **Symptom.** SIGSEGV instead of the program's exit code, in 4 of 25 runs after an invalid batch and 10 of 36 after Ctrl-C. The batches were functions.
- **Cause.** The daemon threads of the cancelled uploads were still in pyarrow when the interpreter was finalized.
- **Fix.** No function runs behind another batch; see `python-dependent-batch-functions.md`. An exit handler cancels each upload that remains, and waits for it.
- **Cost.** An exit waits up to 5 s for each blocked upload. A call that returns just after that can still crash.
- **Still open.** A test of this fix saw SIGABRT in 7 of 120 programs whose own daemon threads were in `submit_many` at exit, and in 21 of 35 with 0.3.1.
  The likely cause is a call that starts after the exit handlers. Blocking such calls was not tried. `test_known_issues_clients.py` has the expected failure.
- **Test.** `test_interrupted_upload_ends_before_the_interpreter`.

Superseded by [a redesign](../python-calling-thread.md), whose tests replace the expected failure.
