# Results waited for unreachable keys that their queries did not read

**Found by** independent tests of client histories and of the control plane.

**Symptom.** With both replicas of one range down, batches from before the fault got no results although
they read only other keys. With one stripe down, no batch of that table got one.

**Cause.** A subscription waited for the table's whole stripe area, less only the avoided interval within
each stripe, and so for the rest of the unreachable stripe. And the control state knows the keys only of
very small batches, so a larger one waited for all keys that had been reachable when its upload began.

**Fix.** From entry version 3 on, a subscription omits the unreachable and uncopied stored keys that are
outside its batch's own layout and keys. While keys are unreachable, a gateway reads the queries of the
batches that its streams wait for (`QueryChecker`), and proposes `ExcludeRanges` for those that read none.
A first version took the unreachable keys of the newest layout, which an independent test showed to miss
batches from before a striping. It now takes those of each batch's own layout.

**Still open.** A striped interval is unreachable as a whole. While every holder of a segment with updates
is down, nobody knows its keys, so all later results wait, and new batches with queries are refused
(`queries-after-unreachable-segment.md`).

**Cost.** A new control command. During an outage, a gateway reads each awaited batch's queries once for
each set of unreachable keys; not measured.

**Test.** `UnreachableRangeTest` in the simulator.
