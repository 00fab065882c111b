# Two paused backup holders changed the state that a test needs

- **Found by** `test_queries_beside_an_empty_holder_are_refused_or_answered`, once acknowledgements waited for the control backup.
- **Cause.** The test pauses both replicas, so that only two other nodes hold a batch, and kills those. The acknowledgement now waits until the paused nodes are down, which takes 3 s. They then
  return as joining nodes while half of the hosts are lost, one is not admitted again, and every batch is refused. The test either waited for two available hosts, or timed out: that refusal took 20.3 s with two gateways.
- **Wrong guess.** That queries were accepted, because the search for an unreachable segment omits closed rounds. A change of that search had no effect, and was removed: such keys are refused earlier.
- **Change.** The test kills the holders after the commit, and awaits the acknowledgement once the replicas run again. That is the former state: an acknowledged batch only on lost nodes, beside replicas that are up.
  A node timeout of 8 s keeps them up on a busy machine.
- **What it shows.** Two hosts that pause together can delay acknowledgements for a node timeout. That is a cost of [the backup](../acknowledged-backup.md).
