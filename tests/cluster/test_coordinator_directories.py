"""A coordinator that is given the directory of another coordinator or another cluster."""

import shutil
import subprocess
from pathlib import Path

import bulk_data
from local_cluster import TIMEOUT_SECONDS, LocalCluster, run_buftree, wait_until
from model import read_export

import buftree

_IDS = range(100)


def _create_stopped_cluster(cluster: LocalCluster) -> None:
    cluster.start(2)
    with buftree.connect(cluster.directory) as client:
        bulk_data.create_table(client, "records")
        client.submit("records", bulk_data.create_records(_IDS))
    cluster.stop()


def _fail_to_start(cluster: LocalCluster) -> str:
    error = run_buftree("cluster", "start", "--dir", cluster.directory, expected_exit_code=1).stderr
    cluster.stop()
    return error


def _assert_records_are_intact(cluster: LocalCluster) -> None:
    cluster.start(2)
    with buftree.connect(cluster.directory) as client:
        bulk_data.assert_records_equal(read_export(client, "records"), _IDS)


def test_swapped_directories_are_refused(private_cluster: LocalCluster) -> None:
    def swap_directories() -> None:
        first, second = (private_cluster.directory / f"coordinator{index}" for index in (0, 1))
        temporary = first.rename(first.with_name("temporary"))
        second.rename(first)
        temporary.rename(second)

    _create_stopped_cluster(private_cluster)
    swap_directories()
    assert "is the directory of coordinator" in _fail_to_start(private_cluster)
    swap_directories()
    _assert_records_are_intact(private_cluster)


def test_directory_of_an_earlier_cluster_is_refused(private_cluster: LocalCluster) -> None:
    directory = private_cluster.directory / "coordinator2"
    private_cluster.start(2)
    private_cluster.stop()
    earlier_directory = directory.rename(directory.with_name("earlier"))
    private_cluster.remove_data_directories()
    private_cluster.initialize()
    _create_stopped_cluster(private_cluster)
    shutil.rmtree(directory)
    earlier_directory.rename(directory)
    assert "coordinator2 belongs to another cluster" in _fail_to_start(private_cluster)
    shutil.rmtree(directory)
    _assert_records_are_intact(private_cluster)


def test_directory_of_a_copy_is_refused(private_cluster: LocalCluster, tmp_path: Path) -> None:
    _create_stopped_cluster(private_cluster)
    copy = LocalCluster(tmp_path / "copy")
    shutil.copytree(private_cluster.directory, copy.directory)
    try:
        for _ in range(2):
            copy.start(2)
            copy.stop()
        directory = private_cluster.directory / "coordinator0"
        shutil.rmtree(directory)
        (copy.directory / "coordinator0").rename(directory)
    finally:
        copy.destroy()
        copy.remove_data_directories()
    arguments = ("cluster", "start", "--dir", private_cluster.directory, "--timeout=30s")
    assert "belongs to a copy" in run_buftree(*arguments, expected_exit_code=2).stderr
    shutil.rmtree(directory)
    _assert_records_are_intact(private_cluster)


def _remove_identity(cluster: LocalCluster) -> None:
    """Leaves the directories of a stopped cluster like those of version 0.2.0."""
    cluster.start(2)
    host, port = cluster.get_processes("coordinator")[0]["address"].split(":")
    options = [f"--endpoints={host}:{int(port) + 1}", f"--command-timeout={TIMEOUT_SECONDS}s"]
    command = ["etcdctl", *options, "del", "/buftree-supervisor/identity"]
    wait_until(lambda: subprocess.run(command).returncode == 0, lambda: command)
    cluster.stop()
    for path in cluster.directory.glob("coordinator*/IDENTITY-*"):
        path.unlink()


def test_directory_of_an_earlier_cluster_is_refused_without_identities(
    private_cluster: LocalCluster,
) -> None:
    directory = private_cluster.directory / "coordinator2"
    _remove_identity(private_cluster)
    earlier_directory = directory.rename(directory.with_name("earlier"))
    private_cluster.remove_data_directories()
    private_cluster.initialize()
    _create_stopped_cluster(private_cluster)
    _remove_identity(private_cluster)
    shutil.rmtree(directory)
    earlier_directory.rename(directory)
    assert "coordinator2 belongs to another cluster" in _fail_to_start(private_cluster)
    shutil.rmtree(directory)
    _assert_records_are_intact(private_cluster)


def test_copy_refuses_a_directory_of_the_original(
    private_cluster: LocalCluster, tmp_path: Path
) -> None:
    original, copy = LocalCluster(tmp_path / "original"), private_cluster
    directory = copy.directory / "coordinator0"
    try:
        _create_stopped_cluster(original)
        shutil.copytree(original.directory, copy.directory, dirs_exist_ok=True)
        for cluster in (copy, original):
            cluster.start(2)
            cluster.stop()
        shutil.rmtree(directory)
        shutil.move(original.directory / "coordinator0", directory)
    finally:
        original.destroy()
        original.remove_data_directories()
    assert "coordinator0 belongs to" in _fail_to_start(copy)
    shutil.rmtree(directory)
    _assert_records_are_intact(copy)
