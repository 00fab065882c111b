# A hot range in a shard that spans two tables was never striped

**Found by** an independent test of the control plane.

**Symptom.** All appends stayed on two nodes, and the coordinator logged "striping a range" again and again.

**Cause.** The directory joins neighbouring shards with equal replicas, also across tables. The planner
proposed to stripe the whole shard, and a striping that leaves its table has no effect.

**Fix.** The planner clips the shard to the table of the hot keys.

**Cost.** None known.

**Test.** `HotRangeTest.AppendsAreStripedInAShardThatSpansTwoTables`.
