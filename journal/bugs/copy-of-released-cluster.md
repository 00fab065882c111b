# A copy of a 0.2.0 cluster acknowledged the batches of its stopped original

- **Found by** an independent test of the operator's tools, as a rehearsal of an upgrade.
- **Symptom:** `submit --cluster ORIGINAL` exited with 0 while only the copy ran, and the original never had the rows.
- **Cause:** a copy is recognized by the path in `cluster.json`, which no earlier version wrote. It kept the gateways' ports.
- **Fix:** without that path, `cluster start` first runs the coordinators and one gateway on a new port, and reads the nodes' last
  directories from `status`. A copied or moved cluster then gets new gateway ports, and one in its old place keeps them.
- **Cost:** a further step in the first start after an upgrade; its time was not measured.
- **Test:** `test_copy_of_an_older_version_has_its_own_gateway_addresses`.

## A command on the stopped copy changed the running original

- **Found by** an independent test of that fix, which dropped the original's table with `--cluster COPY`.
- **Cause:** until its first start by a later version, the copy's `cluster.json` has the original's addresses and no path.
- **Fix:** for a directory without a path, both clients read the process list. They refuse it if none of its gateways runs, and a
  process runs from another directory with the same gateway addresses.
- **Not chosen:** refusing every such directory without a visible process would also refuse the original, from another PID namespace
  or before its start.
- **Second fix:** the check was made once, when a client connected, and missed an original that started later. It now precedes each try until
  a gateway has answered, and also fails once the copy has got its own addresses.
- **Limit:** the old path is stored only inside the control log, so an original whose processes the client cannot see is still reached.
- **Cost:** one scan of `/proc` for each such try; not measured.
- **Tests:** `test_stopped_copy_of_an_older_version_does_not_reach_its_original`, and
  `test_waiting_client_of_a_stopped_copy_does_not_reach_an_original_that_starts_later`.

## The original's processes are invisible

- **Found by** reading the limit above: a client in a container cannot see the processes of its host.
- **Fix:** a directory without a path needs evidence that it runs itself: a visible gateway, or a node's `LOCK` that is held. Nodes have
  locked that file since 0.1.0, and a lock shows across PID namespaces. Otherwise both clients refuse it.
- **Not chosen:** comparing the nodes' directories in `status` with the client's path. A container may mount the original under any path.
- **Cost:** a stopped directory that 0.2.0 or earlier started last gives exit code 2 instead of 3, until its next `cluster start`.
- **Limit:** a `cluster.json` alone, without node directories, is only a list of addresses: nothing in it tells a copy from the original.
- **Test:** `test_stopped_copy_of_an_older_version_does_not_reach_an_invisible_original`.

## The original started between the check and the call

- **Found by** `test_waiting_client_of_a_stopped_copy_does_not_reach_an_original_that_starts_later`, once, at a load average of 300.
- **Cause, by reading:** the scan of the processes ended before the original had started, and the call that followed reached it.
- **Fix:** both clients check once more after the first reply, which is that of a read.
- **Test:** `test_addresses_are_checked_again_after_the_first_reply`.
