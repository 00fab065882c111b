"""A node with spare memory reads no table that fits into it."""

import bulk_data
import numpy as np
from local_cluster import LocalCluster

import buftree


def test_lookups_read_nothing_from_the_disk(private_cluster: LocalCluster) -> None:
    private_cluster.start(2, "--memory", "1GiB", "--flush-interval", "1s")
    ids = np.arange(40_000)
    with buftree.connect(private_cluster.directory) as client:
        bulk_data.create_table(client, "records")
        client.submit("records", bulk_data.create_records(ids))
        for _ in range(3):
            private_cluster.wait_for_status(
                lambda status: status["durable_round"] == status["planned_round"]
            )
            rows = client.execute("records", bulk_data.create_key_batch("lookup", ids[::20]))
            bulk_data.assert_records_equal(rows, ids[::20])
        last_round = client.get_status()["planned_round"]

    def has_new_counters(status):
        return all(
            process["counters"]["applied_round"] >= last_round
            for process in status["processes"]
            if process["role"] == "node"
        )

    private_cluster.wait_for_status(has_new_counters)
    for node in private_cluster.get_processes("node"):
        assert node["counters"]["cached_bytes"] >= len(ids) * bulk_data.PAYLOAD_BYTES
        assert node["counters"].get("sweep_read_bytes", 0) == 0
