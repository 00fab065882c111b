"""A standby coordinator knows which disks are slow."""

import itertools
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from bounded_cluster import BoundedCluster, open_bounded_cluster

_IDLE_SECONDS = 100
# The coordinator compares the disks twice per second.
_SUMMARY_SECONDS = 2
# The first may precede the verdict, and the third follows the response to the second.
_REPORT_COUNT = 3


def _read_status(cluster: BoundedCluster) -> dict[str, Any]:
    return cluster.wait_for_status(lambda status: True)


def _is_slow(status: dict[str, Any]) -> bool:
    return status["processes"][3]["is_slow"]


def _wait_for_standby_reports(cluster: BoundedCluster) -> bool:
    """Returns whether node 3 was slow in one term until each standby had received its capacity."""
    first_status = status = _read_status(cluster)
    cpu_times_by_id = defaultdict(set)
    while _is_slow(status) and status["term"] == first_status["term"]:
        for process in status["processes"]:
            if process["role"] == "coordinator":
                cpu_times_by_id[process["id"]].add(process["counters"].get("cpu_microseconds"))
        if min(map(len, cpu_times_by_id.values())) >= _REPORT_COUNT:
            return True
        cluster.sleep_before_retry()
        status = _read_status(cluster)
    return False


@pytest.fixture
def slow_disk_cluster(tmp_path: Path) -> Iterator[BoundedCluster]:
    """Every coordinator knows that the disk of node 3 is slow."""
    with open_bounded_cluster(tmp_path, 600) as cluster:
        cluster.run_command("cluster", "start", "--nodes=4", "--disk-bandwidth=16MiB")
        arguments = cluster.read_command_lines()["node3"]
        arguments = [item for item in arguments if not item.startswith("--disk-bandwidth")]
        cluster.kill_server("node3")
        cluster.launch_servers({"node3": [*arguments, "--disk-bandwidth=1.6MiB"]})
        cluster.run_command("status", "--wait")
        # A disk counts as slow only after 5 s of work, so the load continues until then.
        table_indices = itertools.count()
        while not _wait_for_standby_reports(cluster):
            cluster.run_command(
                *("bench", "flood", "--profile=none", "--warmup-seconds=0", "--drain-seconds=0"),
                *("--rate=20000", "--batch-size=2000", "--seconds=2", "--records-per-node=150000"),
                f"--table=records{next(table_indices)}",
            )
        yield cluster


def _assert_slow_after_takeover(cluster: BoundedCluster) -> None:
    status = _read_status(cluster)
    (active,) = (item for item in status["processes"] if item["state"] == "active")
    cluster.kill_server(f"coordinator{active['id']}")
    # A coordinator without the verdict moves data to node 3, which soon proves it slow again.
    assert _is_slow(cluster.wait_for_status(lambda later: later["term"] > status["term"]))
    cluster.wait_for_status(lambda later: later["processes"][3]["counters"])
    time.sleep(_SUMMARY_SECONDS)
    assert _is_slow(_read_status(cluster))


def test_idle_slow_disk_is_still_named_after_a_takeover(slow_disk_cluster: BoundedCluster) -> None:
    # A measurement decays while its disk is idle.
    time.sleep(_IDLE_SECONDS)
    _assert_slow_after_takeover(slow_disk_cluster)


def test_slow_disk_is_still_named_after_a_takeover(slow_disk_cluster: BoundedCluster) -> None:
    cluster = slow_disk_cluster
    # Without other disks to compare with, the next coordinator cannot find it slow by itself.
    for node_id in range(3):
        cluster.kill_server(f"node{node_id}")
    cluster.wait_for_status(
        lambda status: all(node["state"] == "down" for node in status["processes"][:3])
    )
    _assert_slow_after_takeover(cluster)
