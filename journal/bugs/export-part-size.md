# Parts exceeded their size, and `part_bytes=0` never ended

**Found.** By independent tests of backups. `--part-size 1MiB` gave a part of 2 MB. Python's `part_bytes=0`
wrote empty log entries forever.

**Cause.** The size was checked after a record batch had been written, and Python did not check its argument.

**Fix.** A part ends before the record batch that would exceed it. A larger record batch is divided into parts
that share one log entry, because tickets exist only between record batches. Zero is invalid.

**Cost.** More parts for sizes near or below 1 MiB.

**Test.** `test_parts_stay_within_their_size` and `test_zero_is_refused` in `test_export_safety.py`.
