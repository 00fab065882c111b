"""Open bugs of the operator's procedures."""

import contextlib
import json
from pathlib import Path

import pytest
from bounded_cluster import open_bounded_cluster
from small_disks import fill_disk, mount_small_disk


@pytest.mark.xfail(
    reason="a drained node with a full disk stops log truncation", raises=AssertionError
)
def test_log_is_truncated_after_a_full_node_is_drained(tmp_path: Path) -> None:
    with open_bounded_cluster(tmp_path) as cluster, contextlib.ExitStack() as stack:
        node_directory = cluster.directory / "node2"
        stack.enter_context(mount_small_disk(node_directory, tmp_path / "image", 150))
        stack.callback(cluster.kill_servers)
        cluster.run_command("cluster", "start", "--nodes=3", "--flush-interval=3s")
        cluster.create_table("records")
        cluster.run_command("submit", "records", "-", input_text="id\n1\n")
        fill_disk(node_directory / "other")
        cluster.run_command("drain-node", 2)
        drained_round = json.loads(cluster.run_command("status", "--json"))["planned_round"]
        cluster.run_command("submit", "records", "-", input_text="id\n2\n")
        cluster.wait_for_status(lambda status: status["durable_round"] > drained_round)
