# ThreadSanitizer reported a race on an Arrow buffer now and then

- **Found by** a full run, in `test_sort_is_stable`, and by a run of `test_flood_has_no_mismatch` on an overloaded machine.
- **Symptom.** The last release of a `shared_ptr` read its control block, and seemed to race with the construction of that block on another thread.
  In `sort` it is a `ResizableBuffer` of `PooledFile::ReadAt`; in the flood, a `Buffer` of an upload that a gRPC thread releases.
- **Cause.** By reading, no race: the release is ordered by the reference count, whose atomic operations run inside Arrow's
  libraries, which are not instrumented.
- **Fix.** `scripts/tsan.supp` ignores races with the allocator calls on the control blocks of these two types.
- **First attempt.** A suppression of every frame of the `ResizableBuffer` deleter. A review found it too broad, because the release of the buffer's
  memory runs below that deleter. It also missed the `Buffer`.
- **Test.** Sorting 300 Arrow files under the sanitizer: 2 of 30 runs had a report without a suppression. With it, none of 180 had one, and
  it matched in 26. The flood's report appeared once in 4 runs, and its stack has the suppressed frame.
- **A second form.** A later full run, short of CPU time, had the same report for a bitmap of `Buffer::FromVector`, with the block's constructor as the earlier write. `shared_ptr` calls that one directly, so no allocator frame matched.
  The constructors of both types are now listed too. The pattern matches that report's frame; the report has not been reproduced.
