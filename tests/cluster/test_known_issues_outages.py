"""Open bugs of service during outages."""

import shutil
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest
from bounded_cluster import open_bounded_cluster
from local_cluster import LocalCluster

import buftree

_TIMEOUT_SECONDS = 20
_BATCH_ROW_COUNT = 10_000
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


@pytest.mark.xfail(
    reason="an export neither completes nor fails while a striping lacks hosts for its copy",
    raises=AssertionError,
)
def test_export_ends_while_a_striping_lacks_hosts(tmp_path: Path) -> None:
    with open_bounded_cluster(tmp_path, 120) as cluster:
        cluster.run_command(
            *("cluster", "start", "--nodes=8", "--hosts=4", "--replication-factor=3"),
            *("--disk-bandwidth=20MiB", "--hot-range-policy=stripe"),
            *("--round-bytes-per-node=256KiB", "--cooling-bytes-per-node=64MiB"),
        )
        random = np.random.default_rng(1)
        processes = LocalCluster(cluster.directory)
        nodes = processes.get_processes("node")
        with buftree.connect(cluster.directory) as client:
            schema = pa.schema({"merchant": pa.int64(), "id": pa.int64(), "payload": pa.binary()})
            client.create_table("payments", schema, ["merchant", "id"])
            for first_id in range(0, 300 * _BATCH_ROW_COUNT, _BATCH_ROW_COUNT):
                ids = range(first_id, first_id + _BATCH_ROW_COUNT)
                payloads = [random.bytes(100) for _ in ids]
                client.submit("payments", pa.table([[7] * len(ids), ids, payloads], schema=schema))
                if any(item["state"] != "striped" for item in client.get_status()["hot_ranges"]):
                    break
        processes.kill_processes([node["pid"] for node in nodes if node["id"] % 4 in (1, 2)])
        cluster.wait_for_status(lambda status: status["available_host_count"] == 2)
        process = cluster.try_command(
            *("export", "payments", "--output", tmp_path / "export", "--retry-timeout=1s"),
            timeout_seconds=2 * _TIMEOUT_SECONDS,
        )
        assert process, f"the export has not ended within {2 * _TIMEOUT_SECONDS} s"
