"""`cluster init`. test_deployment.py has its use with a cluster file."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest
from bounded_cluster import open_bounded_cluster
from local_cluster import BINARY, TIMEOUT_SECONDS, LocalCluster, reserve_address, run_buftree
from restored_coordinators import clear_directory


def test_empty_store_and_empty_nodes_form_no_cluster(tmp_path: Path) -> None:
    with open_bounded_cluster(tmp_path, TIMEOUT_SECONDS) as cluster:
        cluster.run_command("cluster", "start", "--nodes=4", "--hosts=4")
        cluster.create_table("records")
        cluster.wait_for_status(
            lambda status: status["durable_round"] == status["planned_round"] > 0
        )
        command_lines = cluster.read_command_lines()
        cluster.run_command("cluster", "stop")
        for directory in cluster.directory.glob("coordinator?"):
            clear_directory(directory)
        for name in ("node0", "node1"):
            (cluster.directory / name).rename(tmp_path / name)
        old_nodes = {name: command_lines.pop(name) for name in ("node2", "node3")}
        for servers in (command_lines, old_nodes):
            cluster.launch_servers(servers)
            assert cluster.wait_for_status(lambda status: True)["is_halted"]
            assert "buftree cluster init" in cluster.run_command("status")
            with pytest.raises(AssertionError, match="buftree cluster init"):
                cluster.create_table("records")

        cluster.kill_servers()
        for name in ("node0", "node1"):
            shutil.rmtree(cluster.directory / name)
            (tmp_path / name).rename(cluster.directory / name)
        # Depending on whether a node has offered its data yet, this is refused or halts again.
        process = cluster.try_command("cluster", "init")
        assert process
        assert "buftree cluster recover" in process.stderr
        cluster.run_command("cluster", "recover")
        assert "records" in cluster.run_command("list-tables")


def test_start_initializes_only_a_directory_that_it_creates(private_cluster: LocalCluster) -> None:
    directory_option = f"--dir={private_cluster.directory}"
    private_cluster.start(2)
    private_cluster.stop()
    private_cluster.remove_data_directories()
    error = run_buftree("cluster", "start", directory_option, expected_exit_code=1).stderr
    assert "buftree cluster init" in error
    private_cluster.initialize()
    assert private_cluster.get_status()["is_ready"]
    error = run_buftree("cluster", "init", directory_option, expected_exit_code=2).stderr
    assert "nothing was changed" in error


@pytest.mark.parametrize("is_initialized", [False, True])
def test_interrupted_first_start_is_repeated(
    private_cluster: LocalCluster, is_initialized: bool
) -> None:
    options = ("--dir", private_cluster.directory, "--nodes=2", "--timeout=1us")
    run_buftree("cluster", "start", *options, expected_exit_code=1)
    if is_initialized:
        config = json.loads((private_cluster.directory / "cluster.json").read_text())["config"]
        addresses = ",".join(f"127.0.0.1:{item['port']}" for item in config["coordinators"])
        run_buftree("cluster", "init", "--coordinators", addresses)
    assert private_cluster.find_pids("node") == []
    private_cluster.kill_processes(private_cluster.find_pids())
    private_cluster.start(2)
    assert private_cluster.get_status()["is_ready"]


def test_init_with_credentials_and_an_external_etcd(private_cluster: LocalCluster) -> None:
    """The member of another cluster serves as the external etcd."""
    private_cluster.start(2, "--secure")
    host, port = private_cluster.get_processes("coordinator")[0]["address"].split(":")
    credentials = f"--credentials={private_cluster.directory}/credentials/hosts/localhost"
    options = [credentials, f"--etcd-endpoints={host}:{int(port) + 1}", "--etcd-prefix=/other/"]
    with reserve_address() as address:
        coordinators = f"--coordinators={address}"
        with subprocess.Popen([BINARY, "coordinator", "--id=0", coordinators, *options]) as server:
            try:
                run_buftree("cluster", "init", coordinators, "--timeout=1s", expected_exit_code=3)
                run_buftree("cluster", "init", coordinators, credentials)
                run_buftree("cluster", "init", coordinators, credentials, expected_exit_code=2)
            finally:
                server.kill()


def test_init_needs_one_reachable_cluster(tmp_path: Path) -> None:
    with reserve_address() as address:
        option = f"--coordinators={address}"
        for arguments in [(), (option, "--dir", tmp_path), ("--dir", tmp_path), ("--file=absent",)]:
            run_buftree("cluster", "init", *arguments, expected_exit_code=2)
        error = run_buftree("cluster", "init", option, "--timeout=1s", expected_exit_code=3).stderr
    assert address in error
    assert list(tmp_path.iterdir()) == []
