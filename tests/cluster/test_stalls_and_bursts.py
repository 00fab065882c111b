"""Small forms of docs/internals/stalls-and-bursts.md. `bench flood` checks the results."""

import json
import subprocess
from pathlib import Path

import pytest
from local_cluster import BINARY, MIB, NO_TAKEOVER_OPTION, run_buftree, wait_until

_FLOOD = ("bench", "flood", "--profile", "none", "--warmup-seconds", 0, "--drain-seconds", 0)
_FLOOD += ("--rate", 20_000, "--batch-size", 2000, "--check-export", "--json")


def _run_flood(*options):
    report = json.loads(run_buftree(*_FLOOD, *options).stdout)
    assert report["mismatch_count"] == 0
    assert report["checked_row_count"] > 0
    assert report["process_restart_count"] == 0
    return report


@pytest.mark.parametrize("role", ["node", "gateway", "coordinator", "etcd"])
def test_flood_continues_through_a_pause(role):
    report = _run_flood("--nodes", 4, "--records-per-node", 20_000, "--seconds", 5, "--pause", role)
    assert [pause["process"].rstrip("0123456789") for pause in report["pauses"]] == [role]
    # Unlike the bytes on disk, these do not depend on which nodes have flushed.
    stored_bytes = report["balance"]["stored_bytes"]
    assert min(stored_bytes["by_node"]) > MIB
    assert stored_bytes["max_to_mean"] < 1.5
    assert report["peak_memory_bytes"] <= 256 * MIB


def test_flood_continues_without_a_host():
    report = _run_flood("--nodes", 4, "--records-per-node", 20_000, "--seconds", 5, "--lose-host")
    # The default repair delay is longer than the measurement.
    assert not report["host_loss"]["is_repaired"]


@pytest.mark.parametrize("mode", ["empty", "range", "spread"])
def test_burst_stays_within_memory_and_its_space_returns(mode):
    report = _run_flood(
        *("--nodes", 4, "--memory", "64MiB", "--records-per-node", 20_000, "--seconds", 1),
        *("--burst", mode, "--burst-records", 2_000_000, "--node-argument=--flush-interval=1s"),
        "--coordinator-argument=--history-retention=1s",
    )
    assert report["peak_memory_bytes"] <= 64 * MIB
    burst = report["burst"]
    inserted = burst["inserts"]
    assert inserted["tree_disk_bytes"] > 128 * MIB
    assert inserted["max_node_tree_disk_bytes"] < 0.45 * inserted["tree_disk_bytes"]
    assert burst["after"]["tree_disk_bytes"] < inserted["tree_disk_bytes"] / 3


def test_status_names_a_slow_node_and_it_sheds_its_data(private_cluster):
    private_cluster.start(4, "--disk-bandwidth", "16MiB", NO_TAKEOVER_OPTION)
    pid = private_cluster.get_processes("node")[3]["pid"]
    arguments = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1:-1]
    arguments = [argument for argument in arguments if not argument.startswith("--disk-bandwidth")]
    private_cluster.kill_processes([pid])

    def has_shed_data():
        stored_bytes = private_cluster.get_node_counters("stored_bytes")
        return stored_bytes[3] < min(stored_bytes[:3]) / 2

    with subprocess.Popen([BINARY, *arguments, "--disk-bandwidth=1.6MiB"]) as slow_node:
        try:
            wait_until(lambda: private_cluster.get_processes("node")[3]["pid"] != pid, list)
            wait_until(lambda: private_cluster.get_status()["is_ready"], list)
            flood = ("--cluster", private_cluster.directory, "--table", "kept", "--seconds", 2)
            run_buftree(*_FLOOD, *flood, "--records-per-node", 150_000)
            wait_until(has_shed_data, private_cluster.get_status)
            nodes = private_cluster.get_processes("node")
            assert [node["is_slow"] for node in nodes] == [False, False, False, True]
            assert "slow" in private_cluster.run("status").stdout.lower()
            run_buftree(*_FLOOD, *flood)
        finally:
            slow_node.kill()
