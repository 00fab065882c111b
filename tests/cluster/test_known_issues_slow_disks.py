"""Open bugs of the detection of slow disks."""

import json
import time
from pathlib import Path

import pytest
from bounded_cluster import open_bounded_cluster

_IDLE_SECONDS = 100
# The coordinator compares the disks twice per second.
_SUMMARY_SECONDS = 2


@pytest.mark.xfail(reason="a takeover forgets which disks are slow", raises=AssertionError)
def test_slow_disk_is_still_named_after_a_takeover(tmp_path: Path) -> None:
    with open_bounded_cluster(tmp_path, 200) as cluster:
        cluster.run_command("cluster", "start", "--nodes=4", "--disk-bandwidth=16MiB")
        arguments = cluster.read_command_lines()["node3"]
        arguments = [item for item in arguments if not item.startswith("--disk-bandwidth")]
        cluster.kill_server("node3")
        cluster.launch_servers({"node3": [*arguments, "--disk-bandwidth=1.6MiB"]})
        cluster.run_command("status", "--wait")
        cluster.run_command(
            *("bench", "flood", "--profile=none", "--warmup-seconds=0", "--drain-seconds=0"),
            *("--rate=20000", "--batch-size=2000", "--seconds=2", "--records-per-node=150000"),
        )
        cluster.wait_for_status(lambda status: status["processes"][3]["is_slow"])
        # A measurement decays while its disk is idle.
        time.sleep(_IDLE_SECONDS)
        status = json.loads(cluster.run_command("status", "--json"))
        (active,) = (item for item in status["processes"] if item["state"] == "active")
        cluster.kill_server(f"coordinator{active['id']}")
        cluster.wait_for_status(
            lambda later: later["term"] > status["term"] and later["processes"][3]["counters"]
        )
        time.sleep(_SUMMARY_SECONDS)
        assert json.loads(cluster.run_command("status", "--json"))["processes"][3]["is_slow"]
