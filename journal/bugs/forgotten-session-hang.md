# `submit` hung if its session had been forgotten

**Found.** By reading, in an independent test of recovery. If a session lost its batches while a command ran,
as when it is closed, the next batch waited forever for its predecessors.

**Cause.** The C++ client did not compare the `next_counter` of a new attempt with its own, as Python does.

**Fix.** A lower one ends the session with an unknown outcome.

**Cost.** None.

**Test.** `SessionTest.AForgottenSessionIsAnUnknownOutcome`.
