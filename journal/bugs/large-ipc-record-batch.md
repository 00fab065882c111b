# One large record batch of an Arrow file exceeded the memory

- **Found by** an independent test of `sort`. `submit` had the same fault.
- **Cause.** Arrow reads and decompresses a record batch whole. Its slices had 16,384 rows, whatever their size.
- **Fix.** The IPC readers allocate from a `SpillingPool`, which beyond a limit maps temporary files, and removes their pages from
  the resident set every 5 ms. That covers every type and codec, which a reader of row ranges would have to implement again.
  Slices have about 4 MiB at the batch's mean row size.
- **Failed attempts.** An independent test found two faults in the first version.
  - `sort`'s limit was below a quarter of `--memory`, so an input below a third needed temporary space. It is now a third if the files are no larger
    than that. For one batch of 41 MiB with `--memory 128MiB`, the peak rose from 91 to 122 MiB. A compressed batch counts with both its sizes.
  - Each temporary file had a name for a moment, and there is one for each buffer, so up to 8 of 40 signals left an empty file. They are now
    created with `O_TMPFILE`, and 0 of 40 did. A file system without that flag, such as NFS, still has the moment.
- **Cost.** Temporary space for the batch, compressed and uncompressed. A `TMPDIR` in memory saves nothing. For one batch of 10M rows
  with `--memory 128MiB`, the peak fell from 371 to 102 MiB with zstd and from 331 to 102 without, at 3.1 to 4.1 s of CPU time,
  against 2.8 to 3.6 before, in two runs each. Dictionaries, views and large strings within a nested column are still converted for the
  whole batch at once.
- **Tests.** `test_one_large_record_batch_fits_the_memory`, `test_submit_does_not_hold_a_large_record_batch`,
  `test_record_batch_below_a_third_of_the_memory_is_not_spilled`, `SpillingPoolTest` and `AnonymousFileTest`.
- **Correction,** after an independent test of the fix: `sort` destroyed its pool while Arrow's I/O threads could still release buffers, so 37 of
  200 runs with an unknown `--key` crashed after their error. The pool now lasts until the process ends
  (`test_error_after_opening_an_arrow_file_is_no_crash`).
