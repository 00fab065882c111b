# A sort could finish its output after a signal

- **Found by** a review of the tests for timing assumptions. Two of them gave the signal thread 300 ms.
- **Symptom:** `sort` exited with 143 after SIGTERM, but had written a complete output, and with
  `--overwrite` had removed the earlier one.
- **Cause:** the handler only wakes a thread, which then takes the lock of `CleanupGuard`. Until that
  thread was scheduled, the others could take the lock, create parts and write the manifest.
- **Fix:** after the handler has run, no thread but the signal thread passes the lock.
- **Cost:** none.
- **Test:** the `delayed` cases of `tests/cluster/test_sort_failures.py` delay the signal thread by 4 s.
