# A stopped cluster's directory reached its running copy

**Found.** By an independent test of backups. `submit --cluster DIR` exited with 0 while only a copy of `DIR`
was running, and the original never had the row.

**Cause.** A copy kept the gateways' ports, and a directory stands only for those ports.

**Fix.** `cluster.json` records its directory. If that is another one that still exists with the same gateway
addresses, `cluster start` assigns new gateway ports, and until then both clients refuse the copy. A directory
that was moved keeps its ports.

**Cost.** One field in `cluster.json`. A copy of a directory that this version has never started is not
recognized.

**Test.** `test_copy_has_its_own_gateway_addresses`.
