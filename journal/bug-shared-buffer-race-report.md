# ThreadSanitizer reported a race on a buffer of an Arrow file now and then

- **Found by** a full run, in `test_sort_is_stable`.
- **Symptom.** The deleter of a buffer that `PooledFile::ReadAt` had created on one of Arrow's I/O threads raced with its release on another.
- **Cause.** By reading, no race: the release is ordered by the `shared_ptr`'s reference count, whose atomic operations run inside Arrow's
  library, which is not instrumented.
- **Fix.** A suppression for that deleter in `scripts/tsan.supp`.
- **Cost.** A real race in the release of such a buffer would not be reported.
- **Test.** Sorting eight Arrow files under the sanitizer: 6 reports in 310 runs without the suppression, and none in 315 with it.
