"""Open bugs of the coordinators."""

import shutil
import subprocess
from pathlib import Path

import pytest
from local_cluster import BINARY, TIMEOUT_SECONDS, LocalCluster


def _create_cluster_without_identity(cluster: LocalCluster) -> None:
    """Leaves coordinator directories like those of a stopped cluster of version 0.2.0."""
    cluster.start(2)
    for coordinator in cluster.get_processes("coordinator"):
        host, port = coordinator["address"].split(":")
        options = [f"--endpoints={host}:{int(port) + 1}", f"--command-timeout={TIMEOUT_SECONDS}s"]
        process = subprocess.run(["etcdctl", *options, "del", "/buftree-supervisor/identity"])
        assert process.returncode == 0
    cluster.stop()
    for path in cluster.directory.glob("coordinator*/IDENTITY-*"):
        path.unlink()


@pytest.mark.xfail(
    reason="directories of two clusters are not told apart if both are of version 0.2.0 or older",
    raises=AssertionError,
)
def test_directory_of_an_earlier_cluster_is_refused_without_identities(tmp_path: Path) -> None:
    cluster = LocalCluster(tmp_path / "cluster")
    directory = cluster.directory / "coordinator2"
    try:
        _create_cluster_without_identity(cluster)
        earlier_directory = directory.rename(tmp_path / "earlier")
        cluster.remove_data_directories()
        _create_cluster_without_identity(cluster)
        shutil.rmtree(directory)
        earlier_directory.rename(directory)
        command = [BINARY, "cluster", "start", "--dir", cluster.directory, "--timeout=10s"]
        process = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
        assert "coordinator2 belongs to another cluster" in process.stderr
    finally:
        cluster.kill_processes(cluster.find_pids())
        cluster.remove_data_directories()


@pytest.mark.xfail(
    reason="a copy of a cluster takes a coordinator directory of the original as its own",
    raises=AssertionError,
)
def test_copy_refuses_a_directory_of_the_original(tmp_path: Path) -> None:
    original, copy = LocalCluster(tmp_path / "original"), LocalCluster(tmp_path / "copy")
    try:
        original.start(2)
        original.stop()
        shutil.copytree(original.directory, copy.directory)
        for cluster in (copy, original):
            cluster.start(2)
            cluster.stop()
        shutil.rmtree(copy.directory / "coordinator0")
        (original.directory / "coordinator0").rename(copy.directory / "coordinator0")
        command = [BINARY, "cluster", "start", "--dir", copy.directory, "--timeout=10s"]
        process = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
        assert "coordinator0 belongs to" in process.stderr
    finally:
        for cluster in (copy, original):
            cluster.kill_processes(cluster.find_pids())
            cluster.remove_data_directories()
