"""Acknowledged batches that exist only as fragments in the log survive the loss of a host."""

import shutil
from pathlib import Path
from typing import Any

import bulk_data
import numpy as np
import pytest
from bounded_cluster import open_bounded_cluster
from bulk_data import assert_records_equal
from local_cluster import TIMEOUT_SECONDS, LocalCluster
from log_files import count_fragments
from model import read_export

import buftree

_TABLE = "records"
_BATCH_COUNT = 6
# A batch of this many rows is one segment with enough bytes for three data fragments.
_BATCH_ROW_COUNT = 1500


def _shows_loss(status: dict[str, Any], node_id: int, lost_pid: int, is_replaced: bool) -> bool:
    """Returns whether the node's replacement is up, or without one, whether the node is down."""
    [node] = [
        item for item in status["processes"] if (item["role"], item["id"]) == ("node", node_id)
    ]
    if is_replaced:
        return bool(node["state"] == "up" and node["pid"] != lost_pid)
    return bool(node["state"] == "down")


@pytest.mark.parametrize(
    ("routing", "lost_id", "is_replaced"),
    [("direct", 0, False), ("direct", 3, True), ("routed", 1, False), ("routed", 2, True)],
)
def test_unflushed_batches_survive_the_loss_of_a_host(
    tmp_path: Path, routing_options: tuple[str, ...], lost_id: int, is_replaced: bool
) -> None:
    ids = np.arange(_BATCH_COUNT * _BATCH_ROW_COUNT)
    options = ["--nodes=4", "--log-data-fragments=3", "--flush-interval=1h", "--repair-delay=1s"]
    with open_bounded_cluster(tmp_path, TIMEOUT_SECONDS) as cluster:
        cluster.run_command("cluster", "start", *options, *routing_options)
        command_lines = cluster.read_command_lines()
        local_cluster = LocalCluster(cluster.directory)
        pids = {
            f"{item['role']}{item['id']}": item["pid"] for item in local_cluster.get_processes()
        }
        with buftree.connect(cluster.directory) as client:
            bulk_data.create_table(client, _TABLE)
            for index in range(_BATCH_COUNT):
                client.submit(_TABLE, bulk_data.open_reader(ids[index::_BATCH_COUNT]))
            status = client.get_status()
        assert status["durable_round"] < _BATCH_COUNT

        # Each host has the processes of one id.
        lost_names = {name for name in command_lines if name.endswith(str(lost_id))}
        # The other nodes lose their trees' buffers and their caches of whole segments.
        killed_names = lost_names | {name for name in command_lines if name.startswith("node")}
        local_cluster.kill_processes([pids[name] for name in killed_names])
        # A slow write may have fallen back to whole copies.
        assert count_fragments(cluster.directory / f"node{lost_id}") > 0
        for name in lost_names:
            shutil.rmtree(cluster.directory / name, ignore_errors=True)
        started_names = killed_names if is_replaced else killed_names - lost_names
        cluster.launch_servers({name: command_lines[name] for name in started_names})

        with buftree.connect(cluster.directory) as client:
            assert_records_equal(read_export(client, _TABLE), ids)
            # The counts are also 0 until the coordinator has noticed the loss.
            cluster.wait_for_status(
                lambda status: (
                    _shows_loss(status, lost_id, pids[f"node{lost_id}"], is_replaced)
                    and status["underreplicated_shard_count"] == 0
                    and status["underreplicated_segment_count"] == 0
                )
            )
            # The repaired copies suffice without another node.
            cluster.kill_server(f"node{(lost_id + 1) % 4}")
            assert_records_equal(read_export(client, _TABLE), ids)
