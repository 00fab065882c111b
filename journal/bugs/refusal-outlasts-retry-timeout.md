# A refusal outlasts `--retry-timeout`

- **Found by** independent tests of partitions and of the limits.
- **Symptom.** Behind a firewall, the first refusal takes 7 s. With one of two hosts down for 15 s and two gateways, `submit` was refused after 22.8 s, and after 22.3 s with `--retry-timeout 1s`.
- **Cause.** That timeout ends the repetitions, not an attempt. A gateway probes its links for 7 s, and waits 10 s for enough hosts. The client always makes a second attempt, and tries up to four gateways.
- **Open.** Three changes of the gateway were built, and none is kept:

  | Attempt | Result |
  |---|---|
  | Refuse a segment that is not stored within the client's timeout, fixed at 2 s for the trial | The firewall's test passes. But a slow link looks the same: both tests of `test_slow_network.py` fail, and so does `GatewaysDetectACommonPartitionConcurrently` |
  | Probe for 2 s instead of 7 s | The firewall's test passes, as do `test_slow_network.py` and 46 simulations of partitions and pauses. But three probes must still time out, so it only moves the bound. It is also below the time in which a coordinator notices a paused node, and 7 s [have been too short](slow-link-refuses-batches.md) on a busy machine |
  | Count the 10 s from when too few hosts remained, instead of from each write | The outage's test passes, and no test failed among the first 107 simulations of faults. It cuts the time in which a default `submit` survives the end of a long outage from 20 s to 5 s. The tests of real processes were not run with it, so it is untested rather than shown to be wrong |

- **Tests.** `FirstRefusalBehindAFirewallTakesLessThanFiveSeconds` and `RefusalInALongOutageOfAHostTakesLessThanFiveSeconds`, both expected to fail.
