# `purge` never exited while a node was down but accepted connections

- **Found by** an independent test of the operator's tools.
- **Symptom.** A node could not reach the coordinators, but they reached it. `purge` printed nothing for 90 s, where it should exit with 3 after 10 s.
- **Cause.** A node counted as a blocker only if the call to it failed. This one answered that it waited for rounds.
- **Fix.** A node that has not finished is also a blocker if the control state has it as down, or if it is stalled. That covers a hung or full disk, a refused registration and a restart loop.
- **Cost.** None.
- **Tests.** `PurgeBlockerTest`.
