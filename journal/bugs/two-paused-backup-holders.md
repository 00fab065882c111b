# Two paused backup holders changed the state that a test needs

- **Found by** `test_queries_beside_an_empty_holder_are_refused_or_answered`, once acknowledgements waited for the control backup.
- **Cause.** The test pauses both replicas, so that only two other nodes hold a batch, and kills those. The acknowledgement now waits until the paused nodes are down, which takes 3 s. They then
  return as joining nodes while half of the hosts are lost, one is not admitted again, and every batch is refused. The test either waited for two available hosts, or timed out: that refusal took 20.3 s with two gateways.
- **Wrong guess.** That queries were accepted, because the search for an unreachable segment omits closed rounds. A change of that search had no effect, and was removed: such keys are refused earlier.
- **Change.** The test kills the holders after the commit, and awaits the acknowledgement once the replicas run again. That is the former state: an acknowledged batch only on lost nodes, beside replicas that are up.
  A node timeout of 8 s keeps them up on a busy machine.
- **What it shows.** Two hosts that pause together can delay acknowledgements for a node timeout. That is a cost of [the backup](../acknowledged-backup.md).

## The second test

`test_queries_after_an_unreachable_segment_are_refused_or_answered` had the same set-up, and failed in one run of the CI.

- **Cause.** In four of four runs by hand, its acknowledgement took 3.0 s, so both paused nodes were down before the two others were killed. The cluster then settles at one available host.
  The test waited for two, which it saw only if it asked before the resumed nodes had reported. It thus passed by a race, and without reaching its case.
- **The system is right.** All four hosts were down at once. One had left [the holder set](../term-fence.md#the-holder-set), and one of the three others cannot admit it alone.
- **Change.** The same order as above. The test now requires the acknowledgement, that exactly the killed nodes are down, and that two hosts are available.

## Commands within the pause

`test_queries_beside_an_empty_holder_are_refused_or_answered` failed in one of ten runs on saturated cores: both paused nodes were declared down, and the batch was never committed.

- **Cause.** During the pause, it started `buftree submit` and `buftree status`, and searched all processes twice. That took 4.1 to 8.7 s in six runs, against the node timeout of 8 s.
- **Change.** It submits through the Python client, and knows the pids beforehand. The pause then took 0.5 to 0.9 s in three such runs.
- **Check.** Both tests fail if `FindUnreachableSegment` finds nothing.
