"""Open bugs after a loss of control log entries."""

import json
import shutil
from pathlib import Path

import pytest
from bounded_cluster import open_bounded_cluster


@pytest.mark.xfail(
    reason="after etcd has lost all data, a cluster of empty nodes in which a table was created "
    "keeps serving when the old nodes start",
    raises=AssertionError,
)
def test_old_nodes_halt_a_new_cluster_with_a_table(tmp_path: Path) -> None:
    with open_bounded_cluster(tmp_path) as cluster:
        cluster.run_command("cluster", "start", "--nodes=4", "--hosts=4")
        cluster.create_table("records")
        command_lines = cluster.read_command_lines()
        cluster.run_command("cluster", "stop")
        for pattern in ("coordinator?", "node[01]"):
            for directory in cluster.directory.glob(pattern):
                shutil.rmtree(directory)
                directory.mkdir()
        old_nodes = {name: command_lines.pop(name) for name in ("node2", "node3")}
        cluster.launch_servers(command_lines)
        cluster.wait_for_status(lambda status: status["is_ready"])
        cluster.create_table("records")
        cluster.launch_servers(old_nodes)
        cluster.wait_for_status(lambda status: status["is_halted"] or status["foreign_node_count"])
        assert json.loads(cluster.run_command("status", "--json"))["is_halted"], "it still serves"
