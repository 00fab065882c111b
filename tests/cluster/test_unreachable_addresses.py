"""Processes that reach the coordinators, but that nothing can connect to, as behind a firewall."""

import contextlib
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from local_cluster import LocalCluster, reserve_address, run_buftree, wait_until

import buftree

_ROWS = pa.table({"id": [1]})
_PROBLEM = "cannot exchange data with nodes that are up"


@contextlib.contextmanager
def _restart_unreachable(cluster: LocalCluster, process: dict[str, Any]) -> Iterator[None]:
    """Starts `process` again with an advertised address that refuses connections."""
    arguments = Path(f"/proc/{process['pid']}/cmdline").read_text().split("\0")[:-1]
    cluster.kill_processes([process["pid"]])
    with (
        reserve_address() as address,
        subprocess.Popen([*arguments, f"--advertise={address}"]) as child,
    ):
        try:
            cluster.wait_for_status(
                lambda status: any(
                    item["pid"] == child.pid and item["state"] != "down"
                    for item in status["processes"]
                )
            )
            yield
        finally:
            child.kill()


def _wait_for_problem(cluster: LocalCluster, problem: str) -> None:
    wait_until(lambda: problem in cluster.run("status").stdout, cluster.get_status)


def test_results_avoid_a_gateway_that_the_nodes_cannot_reach(
    private_cluster: LocalCluster, tmp_path: Path
) -> None:
    private_cluster.start(3)
    with buftree.connect(private_cluster.directory) as client:
        client.create_table("records", _ROWS.schema, ["id"])
        client.submit("records", _ROWS)
        sequence = client.submit("records", pa.table({"op": ["lookup"], "id": [1]})).sequence
    gateway = private_cluster.get_processes("gateway")[0]
    command = ("results", sequence, "--results", tmp_path / "results")
    with _restart_unreachable(private_cluster, gateway):
        process = run_buftree(*command, cluster=gateway["address"], expected_exit_code=3)
        assert "none can deliver results" in process.stderr
        _wait_for_problem(private_cluster, f"{_PROBLEM}: gateway0")
        private_cluster.run(*command)
    assert pq.read_table(tmp_path / "results")["id"].to_pylist() == [1]


def test_cluster_with_an_unreachable_node_is_not_healthy(private_cluster: LocalCluster) -> None:
    private_cluster.start(2)
    with buftree.connect(private_cluster.directory) as client:
        client.create_table("records", _ROWS.schema, ["id"])
    with (
        _restart_unreachable(private_cluster, private_cluster.get_processes("node")[1]),
        buftree.connect(private_cluster.directory, retry_timeout=0) as client,
    ):
        with pytest.raises(buftree.RefusedError):
            client.submit("records", _ROWS)
        _wait_for_problem(private_cluster, _PROBLEM)
