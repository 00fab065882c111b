"""A revoked token loses its pins, whichever gateways stop or restart."""

import time
from pathlib import Path

from bounded_cluster import open_bounded_cluster
from local_cluster import LocalCluster, run_buftree

# A stopped gateway expires after 30 s.
_RELEASE_TIMEOUT_SECONDS = 45


def test_revocation_outlasts_a_restart_of_the_gateway(tmp_path: Path) -> None:
    with open_bounded_cluster(tmp_path, 120) as cluster:
        cluster.run_command("cluster", "start", "--nodes=2", "--secure")
        cluster.create_table("records")
        credentials = cluster.directory / "credentials"
        cluster.run_command(
            *("export", "records", "--output", tmp_path / "export", "--plan-only"),
            *("--credentials", credentials / "clients/reader"),
        )
        processes = LocalCluster(cluster.directory)
        command_line = cluster.read_command_lines()["gateway0"]
        processes.kill_processes(processes.find_pids("gateway"))
        run_buftree("credentials", "--dir", credentials, "--revoke-token=reader")
        cluster.launch_servers({"gateway0": command_line})
        deadline = time.monotonic() + _RELEASE_TIMEOUT_SECONDS
        while "records" in cluster.run_command("list-pins", "--json"):
            assert time.monotonic() < deadline, "the export is still pinned"
            time.sleep(1)
