# A jump of the coordinator's monotonic clock expired results, pins and sessions

**Found by** an independent test that shifted `CLOCK_MONOTONIC` in the active coordinator.

**Symptom.** Seconds after a forward jump of hours or days, unconfirmed results, export pins and sessions
were gone.

**Cause.** Each control entry added the local time since the previous one to cluster time, without a bound.

**Fix.** One entry adds at most 10 s. An active coordinator appends at least every 0.5 s, so a longer gap
is a jump, or a pause in which no client could have used what would expire.

**Cost.** After such a pause, retentions and `--repair-delay` end later by its length.

**Test.** `ClusterTimeTest.JumpOfTheCoordinatorsClockExpiresNoResult`.
