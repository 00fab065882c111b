# Some invalid batches did not end their attempt

**Found.** By an independent test of the clients, with plain Flight. After a repeated batch with other
operations, the next batch committed. After a schema above 512 KiB, it stayed pending.

**Cause.** The first error returned before a new attempt was started, and the second before the descriptor had
named the session.

**Fix.** The commit starts a new attempt, from control entry version 3 on. The size of an IPC header is
checked after the descriptor is read.

**Cost.** None. A call that fails before its descriptor is read still cannot end an attempt, which the
protocol page states.

**Test.** `test_successor_of_an_invalid_repetition_is_refused`.
