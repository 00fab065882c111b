"""Changes of the token list that reach only some of the gateways."""

import shutil
import time
from pathlib import Path

from bounded_cluster import open_bounded_cluster
from local_cluster import LocalCluster, run_buftree, wait_until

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


def test_revocation_outlasts_a_replacement_of_all_gateways(tmp_path: Path) -> None:
    with open_bounded_cluster(tmp_path, 240) as cluster:
        cluster.run_command("cluster", "start", "--nodes=2", "--gateways=1", "--secure")
        cluster.create_table("records")
        credentials = cluster.directory / "credentials"
        cluster.run_command(
            *("export", "records", "--output", tmp_path / "export", "--plan-only"),
            *("--credentials", credentials / "clients/reader"),
        )
        command_line = cluster.read_command_lines()["gateway0"]
        command_line[command_line.index("--id=0")] = "--id=1"
        cluster.kill_server("gateway0")
        run_buftree("credentials", "--dir", credentials, "--revoke-token=reader")
        cluster.launch_servers({"gateway1": command_line})
        deadline = time.monotonic() + 3 * _RELEASE_TIMEOUT_SECONDS
        while "records" in cluster.run_command("list-pins", "--json"):
            assert time.monotonic() < deadline, "the export is still pinned"
            time.sleep(1)


def test_status_names_a_gateway_with_an_unreadable_token_list(tmp_path: Path) -> None:
    with open_bounded_cluster(tmp_path, 120) as cluster:
        cluster.run_command("cluster", "start", "--nodes=3", "--gateways=2", "--secure")
        command_line = cluster.read_command_lines()["gateway1"]
        [option] = (item for item in command_line if item.startswith("--credentials="))
        path = tmp_path / "host-credentials" / "tokens.json"
        shutil.copytree(option.removeprefix("--credentials="), path.parent)
        command_line[command_line.index(option)] = f"--credentials={path.parent}"
        cluster.kill_server("gateway1")
        cluster.launch_servers({"gateway1": command_line})
        processes = LocalCluster(cluster.directory)
        processes.wait_for_status(
            lambda status: any(
                item["pid"] in cluster.get_launched_pids() for item in status["processes"]
            )
        )

        def read_summary() -> str:
            return cluster.run_command("status").split("\n\n")[0]

        contents = path.read_text()
        path.write_text(contents[: len(contents) // 2])
        wait_until(lambda: "tokens.json is unreadable: gateway1" in read_summary(), read_summary)
        assert "healthy" not in read_summary()
        path.write_text(contents)
        wait_until(lambda: "healthy" in read_summary(), read_summary)
