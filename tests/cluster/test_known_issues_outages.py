"""Open bugs of service during outages."""

import shutil
import time
from pathlib import Path

import pytest
from bounded_cluster import open_bounded_cluster
from local_cluster import LocalCluster

_TIMEOUT_SECONDS = 20
# The default --node-timeout, and the time for a returned node to report.
_SETTLING_SECONDS = 5


@pytest.mark.xfail(
    reason="queries are acknowledged and get no results if one holder of a segment is down and "
    "the other has an empty directory",
    raises=AssertionError,
)
def test_queries_beside_an_empty_holder_are_refused_or_answered(tmp_path: Path) -> None:
    with open_bounded_cluster(tmp_path, 90) as cluster:
        cluster.run_command("cluster", "start", "--nodes=2")
        for table in ("written", "queried"):
            cluster.create_table(table)
            cluster.run_command("submit", table, "-", input_text="id\n1\n")
        processes = LocalCluster(cluster.directory)
        pids = [node["pid"] for node in processes.get_processes("node")]
        own_options = ("--dir=", "--id=", "--host=", "--listen=")
        arguments = cluster.read_command_lines()["node0"]
        arguments = [item for item in arguments if not item.startswith(own_options)]
        # These nodes hold log segments, but no shard.
        holders = {
            f"node{node_id}": [
                *(*arguments, f"--dir={cluster.directory}/node{node_id}", f"--id={node_id}"),
                *(f"--host=host{node_id}", "--listen=127.0.0.1:0"),
            ]
            for node_id in (2, 3)
        }
        cluster.launch_servers(holders)
        cluster.wait_for_status(lambda status: status["available_host_count"] == 4)
        with processes.pause_process(pids[0]), processes.pause_process(pids[1]):
            cluster.run_command("submit", "written", "-", input_text="id\n2\n")
            for name in holders:
                cluster.kill_server(name)
        cluster.wait_for_status(lambda status: status["available_host_count"] == 2)
        shutil.rmtree(cluster.directory / "node2")
        cluster.launch_servers({"node2": holders["node2"]})
        time.sleep(_SETTLING_SECONDS)
        process = cluster.try_command(
            *("submit", "queried", "-", "--results", tmp_path / "results"),
            input_text="op,id\nlookup,1\n",
            timeout_seconds=_TIMEOUT_SECONDS,
        )
        assert process, f"no result or refusal within {_TIMEOUT_SECONDS} s"
