"""Faults on one of two nodes, before or after the other one's data is lost."""

import random
import shutil
import time
from pathlib import Path

import pytest
from cluster_under_test import ClusterUnderTest, run_checked_cluster
from disk_faults import READ_ERROR_MESSAGE, destroy_last_sector, destroy_sectors, hide_directories
from local_cluster import wait_until
from test_availability import load_records

_SCRUB_SECONDS = 1
_ADMISSION_SECONDS = 3


def save_batches(cluster: ClusterUnderTest, session: str) -> None:
    batches = [cluster.context.workload.generate_bulk_batch() for _ in range(2)]
    assert cluster.load.create_command_line_client("cli").submit_files(session, batches) == 0


@pytest.mark.parametrize("other_node", ["just-lost", "down", "replaced"])
def test_missing_mount_on_the_last_copy(tmp_path: Path, other_node: str) -> None:
    with run_checked_cluster(tmp_path, 2) as cluster:
        load_records(cluster)
        lost_node, last_node = cluster.list_processes("node")
        cluster.kill_directory_owners([lost_node])
        shutil.rmtree(lost_node.directory)
        if other_node == "down":
            cluster.wait_until_down([lost_node])
        cluster.kill_directory_owners([last_node])
        started_nodes = [last_node, lost_node] if other_node == "replaced" else [last_node]
        with hide_directories([last_node.directory]):
            cluster.launch_processes(started_nodes)
            time.sleep(_ADMISSION_SECONDS)
            cluster.kill_directory_owners(started_nodes)
        cluster.restart_processes()
        cluster.wait_for_repair()
        save_batches(cluster, "restored")


@pytest.mark.parametrize("reader", ["scrub", "restart"])
def test_unreadable_log_is_copied_again(tmp_path: Path, reader: str) -> None:
    """The batches are only in the log, and no client reads them before the other copy is lost."""
    scrub_interval = f"{_SCRUB_SECONDS}s" if reader == "scrub" else "24h"
    options = ("--memory", "1GiB", "--flush-interval", "1h", "--scrub-interval", scrub_interval)
    with run_checked_cluster(tmp_path, 2, *options) as cluster:
        # The first round starts a checkpoint, which releases that round's segments.
        save_batches(cluster, "first")
        wait_until(lambda: cluster.get_status()["durable_round"] > 0, cluster.get_status)
        save_batches(cluster, "before")
        damaged_node, intact_node = cluster.list_processes("node")
        # Random sectors can all miss the segments that are still needed.
        for path in damaged_node.directory.glob("log-*"):
            destroy_last_sector(path)
        destroy_sectors(damaged_node.directory, random.Random(0), "log-*")
        if reader == "restart":
            cluster.kill_processes([damaged_node])
            cluster.restart_processes()

        def count_read_errors() -> int:
            return cluster.count_log_messages(damaged_node, READ_ERROR_MESSAGE)

        def have_read_errors_ended() -> bool:
            error_count = count_read_errors()
            time.sleep(5 * _SCRUB_SECONDS)
            return 0 < error_count == count_read_errors()

        wait_until(have_read_errors_ended, lambda: f"{count_read_errors()} read errors")
        cluster.wait_for_repair()

        cluster.kill_directory_owners([damaged_node, intact_node])
        shutil.rmtree(intact_node.directory)
        cluster.restart_processes()
        cluster.wait_for_repair()
        save_batches(cluster, "after")
