# Wrong arguments of `execute_many` and `execute_resumable` did not raise at the call

- **Found by** an independent test of the fix in `python-deferred-generator-cleanup.md`, which caused it.
- **Symptom.** A missing or unknown argument raised `TypeError` only at the first iteration.
- **Cause.** Their decorator was a generator function that took any arguments.
- **Fix.** It calls the method at once, and wraps the generator that this returns.
- **Cost.** `inspect.isgeneratorfunction` is false for both methods.
- **Test.** `test_wrong_arguments_raise_before_the_first_iteration`.
