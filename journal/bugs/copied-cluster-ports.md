# A stopped cluster's directory reached its running copy

**Found.** By an independent test of backups. `submit --cluster DIR` exited with 0 while only a copy of `DIR`
was running, and the original never had the row.

**Cause.** A copy kept the gateways' ports, and a directory stands only for those ports.

**Fix.** `cluster.json` records its directory. Under any other path, `cluster start` assigns new gateway ports.
Until then both clients refuse a copy whose original still exists. A first version kept the ports if the
recorded path was gone, and so missed a directory that was moved and then copied.

**Cost.** One field in `cluster.json`. A moved directory gets new gateway ports.

**Test.** `test_copy_has_its_own_gateway_addresses`.

An independent test of this fix found that `cluster recover` started a moved cluster without recording its path, so the next `cluster start` gave
running gateways new ports. Both commands now store the configuration through one function.
`test_start_after_the_recovery_of_a_moved_cluster_keeps_its_ports` shows it.
