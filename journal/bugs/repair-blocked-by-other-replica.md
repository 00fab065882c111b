# A leaving replica without a target blocked its shard's other repairs

**Found by** reading the repair planner, and confirmed by the test below.

**Symptom.** One replica's host is lost and no other host is free. A drain of the other replica into a
node of its own host never started.

**Cause.** `FindRepair` considered only the first leaving replica of a shard.

**Fix.** The planner takes the first leaving replica that has a target.

**Cost.** None known.

**Test.** `RepairPlannerTest.LeavingReplicaWithoutTargetDoesNotBlockTheOtherOne`.
