# `export --at` refused a recent sequence number after many small batches

**Found by** independent tests of backups and of the control plane.

**Symptom.** At about 100 one-row batches per second, a sequence number was "too old" after 3 minutes
instead of 10.

**Cause.** The control state kept one record per sequence number, and at most 16,384.

**Fix.** From entry version 3 on, records beyond that count are merged: batches that are close in time
share one, and keep only their operation counts, as varints. More than 4 million later batches count as
heavy updates, which leaves 30 s.

**Cost.** One to three bytes of control state per batch of the last 10 minutes. A merged sequence number
can outlast `--history-retention` by 1/4096 of it.

**Test.** `ExportRetentionTest.EverySequenceOfManySmallBatchesLastsForTheRetention`.
