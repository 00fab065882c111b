# A copy of a 0.2.0 cluster acknowledged the batches of its stopped original

- **Found by** an independent test of the operator's tools, as a rehearsal of an upgrade.
- **Symptom:** `submit --cluster ORIGINAL` exited with 0 while only the copy ran, and the original never had the rows.
- **Cause:** a copy is recognized by the path in `cluster.json`, which no earlier version wrote. It kept the gateways' ports.
- **Fix:** without that path, `cluster start` first runs the coordinators and one gateway on a new port, and reads the nodes' last
  directories from `status`. A copied or moved cluster then gets new gateway ports, and one in its old place keeps them.
- **Left:** until its first start by this version, a copy's `cluster.json` has the original's addresses and nothing to tell so.
- **Cost:** a further step in the first start after an upgrade; its time was not measured.
- **Test:** `test_copy_of_an_older_version_has_its_own_gateway_addresses`.
- **Open:** an independent test of the fix dropped the original's table through such a copy, while it was stopped. A client could compare the
  nodes' `data_directory` in `status`; that was not attempted (`test_known_issues_copies.py`).
