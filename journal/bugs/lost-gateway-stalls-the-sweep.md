# The nodes worked for the streams of a lost gateway for 30 s

- **Found by** the counters of `python -m benchmarks.failures host_lost`.
- **Symptom.** No result completed for 90 s after the loss, the longest took 121 s against a bound of 40 s, and acknowledgements took 26 s.
- **Causes.**
  1. A gateway expired after 10 node timeouts, although its clients leave after 5 s. Until then the nodes answered each open batch for both streams, and spooled the dead one's rows to
     disks that were at their write cap. The slowest node's sweep waited for that for 75% to 98% of the time, until the second of the expiry. The repair then took up to half of its reads.
  2. A repeated batch waits for every node to answer its new round, but only the nodes with its keys knew its age. The others kept pausing.
  3. On the former, that age counted as a late sweep, and lowered the limit on commits.
- **Fix.** A silent gateway expires after one node timeout if all nodes of its host are down. Each node takes the age from the round's plan. Beyond a tenth of the deadline, it only shortens the pauses.
- **Cost.** A gateway that pauses for 3 s beside nodes that are down loses its streams, whose results are computed again.
- **Not fixed.** A gateway that is lost without its host's nodes, and not started again, still takes 10 node timeouts. A shorter timeout for all would end the streams of starved gateways.
- **Tests.** `FailureDetectorTest.GatewayOfALostHostExpiresWithItsNodes`, `SchedulerTest.RepeatedQueriesEndThePausesAndDoNotLowerTheLimit`.

In one run on the same busy machine, the longest delay was then 77 s. On idle cores, [three runs](../results-near-the-peak.md#runs) had 73 to 83 s, against 73 to 124 s before. The three changes were not measured apart.
