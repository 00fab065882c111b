# Results hung if no member of a routing group reached the gateway

**Found by** an independent test of recorded histories, on four nodes with `--group-size 3`.

**Symptom.** The link between one gateway and the only member of a group was cut. Five of six clients waited 100 s, until it was restored, without
an error. The other gateway answered at once.

**Cause.** With groups, `ResultRelay::ChooseRelays` took relays only from the node's own group. The gateway ends its streams only if it reaches no node.

**Fix.** While its own calls to the gateway fail, a node uses any node as a relay, as it does without groups: at once if it is alone in its group, and
otherwise in every second cycle of four attempts.

**Cost.** None while links work. If all of several members are cut from a gateway, each delivery first tries the group's routes, so those results are slow.

**Test.** `DisconnectedGatewayTest.RowsOfADisconnectedGroupPassThroughAnotherGroup`, with one and with two members.
