"""A standby coordinator knows which disks are slow."""

from pathlib import Path
from typing import Any

from bounded_cluster import BoundedCluster, open_bounded_cluster


def _read_status(cluster: BoundedCluster) -> dict[str, Any]:
    status: dict[str, Any] = {}
    cluster.wait_for_status(lambda document: status.update(document) or True)
    return status


def test_slow_disk_is_still_named_after_a_takeover(tmp_path: Path) -> None:
    with open_bounded_cluster(tmp_path, 600) as cluster:
        cluster.run_command("cluster", "start", "--nodes=4", "--disk-bandwidth=16MiB")
        arguments = cluster.read_command_lines()["node3"]
        arguments = [item for item in arguments if not item.startswith("--disk-bandwidth")]
        cluster.kill_server("node3")
        cluster.launch_servers({"node3": [*arguments, "--disk-bandwidth=1.6MiB"]})
        cluster.run_command("status", "--wait")
        # A disk counts as slow only after 5 s of work, so the load continues until then.
        table_count = 0
        while not _read_status(cluster)["processes"][3]["is_slow"]:
            table_count += 1
            cluster.run_command(
                *("bench", "flood", "--profile=none", "--warmup-seconds=0", "--drain-seconds=0"),
                *("--rate=20000", "--batch-size=2000", "--seconds=2", "--records-per-node=150000"),
                f"--table=records{table_count}",
            )
        # Without other disks to compare with, the next coordinator cannot find it slow by itself.
        for node_id in range(3):
            cluster.kill_server(f"node{node_id}")
        cluster.wait_for_status(
            lambda status: all(node["state"] == "down" for node in status["processes"][:3])
        )
        status = _read_status(cluster)
        (active,) = (item for item in status["processes"] if item["state"] == "active")
        cluster.kill_server(f"coordinator{active['id']}")
        cluster.wait_for_status(
            lambda later: later["term"] > status["term"] and later["processes"][3]["counters"]
        )
        assert _read_status(cluster)["processes"][3]["is_slow"]
