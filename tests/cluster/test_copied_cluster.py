"""The clients of a local cluster's directory never reach its copy or its original."""

import json
import shutil
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import pytest
from local_cluster import TIMEOUT_SECONDS, LocalCluster, run_buftree

import buftree
from buftree._gateways import GatewayPool


def _remove_recorded_path(cluster: LocalCluster) -> None:
    """Versions before 0.3.0 did not write it."""
    config_path = cluster.directory / "cluster.json"
    config = json.loads(config_path.read_text())
    del config["directory"]
    config_path.write_text(json.dumps(config))


@pytest.mark.parametrize("is_moved", [False, True])
def test_copy_has_its_own_gateway_addresses(
    private_cluster: LocalCluster, tmp_path: Path, is_moved: bool
) -> None:
    original, copy = private_cluster, LocalCluster(tmp_path / "copy")
    original.start(2)
    with buftree.connect(original.directory) as client:
        client.create_table("ids", pa.schema({"id": pa.int64()}), ["id"])
    original.stop()
    shutil.copytree(original.directory, copy.directory)
    assert "is a copy of" in copy.run("list-tables", expected_exit_code=2).stderr
    with pytest.raises(buftree.InvalidInputError, match="is a copy of"):
        buftree.connect(copy.directory)
    if is_moved:
        original = LocalCluster(original.directory.rename(tmp_path / "moved"))
    try:
        copy.start(2)
        assert "ids" in copy.run("list-tables").stdout
        original.run("drop-table", "ids", "--retry-timeout=1ms", expected_exit_code=3)
    finally:
        copy.destroy()
        copy.remove_data_directories()


def test_copy_of_an_older_version_has_its_own_gateway_addresses(
    private_cluster: LocalCluster, tmp_path: Path
) -> None:
    def read_gateway_addresses(cluster: LocalCluster) -> set[str]:
        return set(json.loads((cluster.directory / "cluster.json").read_text())["gateways"])

    original, copy = private_cluster, LocalCluster(tmp_path / "copy")
    original.start(2)
    original.stop()
    addresses = read_gateway_addresses(original)
    _remove_recorded_path(original)
    shutil.copytree(original.directory, copy.directory)
    try:
        copy.start(2)
        assert read_gateway_addresses(copy).isdisjoint(addresses)
    finally:
        copy.destroy()
        copy.remove_data_directories()
    original.start(2)
    assert read_gateway_addresses(original) == addresses


def test_stopped_copy_of_an_older_version_does_not_reach_its_original(
    private_cluster: LocalCluster, tmp_path: Path
) -> None:
    original, copy = private_cluster, LocalCluster(tmp_path / "copy")
    original.start(2)
    _remove_recorded_path(original)
    link = tmp_path / "link"
    link.symlink_to(original.directory)
    with buftree.connect(link) as client:
        client.create_table("ids", pa.schema({"id": pa.int64()}), ["id"])
    copy.directory.mkdir()
    shutil.copy(original.directory / "cluster.json", copy.directory)

    def assert_copy_is_refused() -> None:
        assert "copy or original" in copy.run("drop-table", "ids", expected_exit_code=2).stderr
        with pytest.raises(buftree.InvalidInputError, match="copy or original"):
            buftree.connect(copy.directory)

    assert_copy_is_refused()
    assert "ids" in run_buftree("list-tables", cluster=link).stdout
    # A client would retry until the original's gateways are back.
    original.kill_processes(original.find_pids("gateway"))
    assert_copy_is_refused()


def test_stopped_copy_of_an_older_version_does_not_reach_an_invisible_original(
    private_cluster: LocalCluster, tmp_path: Path
) -> None:
    original, copy = private_cluster, LocalCluster(tmp_path / "copy")
    original.start(2)
    original.stop()
    shutil.copytree(original.directory, copy.directory)
    _remove_recorded_path(copy)
    original.start(2)
    # The original as it is mounted in a container, where no command line has that path.
    mount = tmp_path / "mount"
    mount.mkdir()
    shutil.copy(copy.directory / "cluster.json", mount)
    (mount / "node0").symlink_to(original.directory / "node0")
    # A client recognizes the processes of a cluster by this file.
    hidden_config = (original.directory / "cluster.json").rename(tmp_path / "cluster.json")
    try:
        assert "no running node" in copy.run("list-tables", expected_exit_code=2).stderr
        with pytest.raises(buftree.InvalidInputError, match="no running node"):
            buftree.connect(copy.directory)
        run_buftree("list-tables", cluster=mount)
        with buftree.connect(mount) as client:
            assert client.list_tables() == []
    finally:
        hidden_config.rename(original.directory / "cluster.json")
        copy.remove_data_directories()


def test_waiting_client_of_a_stopped_copy_does_not_reach_an_original_that_starts_later(
    private_cluster: LocalCluster, tmp_path: Path
) -> None:
    original, copy = private_cluster, LocalCluster(tmp_path / "copy")
    original.start(2)
    with buftree.connect(original.directory) as client:
        client.create_table("ids", pa.schema({"id": pa.int64()}), ["id"])
    original.stop()
    copy.directory.mkdir()
    shutil.copy(original.directory / "cluster.json", copy.directory)
    _remove_recorded_path(copy)
    host, port = json.loads((copy.directory / "cluster.json").read_text())["gateways"][0].split(":")
    arguments = ("drop-table", "ids", f"--retry-timeout={TIMEOUT_SECONDS}s")
    with buftree.connect(copy.directory) as client, ThreadPoolExecutor() as executor:
        with socket.create_server((host, int(port))) as listener:
            command = executor.submit(copy.run, *arguments, expected_exit_code=2)
            # The command has passed its first check.
            listener.settimeout(TIMEOUT_SECONDS)
            listener.accept()[0].close()
        original.start(2)
        assert "copy or original" in command.result().stderr
        with pytest.raises(buftree.InvalidInputError, match="copy or original"):
            client.drop_table("ids")
    assert "ids" in original.run("list-tables").stdout


def test_addresses_are_checked_again_after_the_first_reply() -> None:
    replies = []

    def check_addresses() -> None:
        if replies:
            raise buftree.InvalidInputError("the original has started")

    gateways = GatewayPool(["127.0.0.1:1"], 0, None, check_addresses)
    with pytest.raises(buftree.InvalidInputError, match="has started"):
        gateways.call_with_retries(replies.append)


def test_client_that_has_not_reached_a_copy_leaves_its_former_addresses(tmp_path: Path) -> None:
    config_path = tmp_path / "cluster.json"
    with socket.socket() as reservation:
        reservation.bind(("127.0.0.1", 0))
        port = reservation.getsockname()[1]
        config_path.write_text(json.dumps({"gateways": [f"127.0.0.1:{port}"]}))
        with buftree.connect(tmp_path, retry_timeout=0) as client:
            config_path.write_text(json.dumps({"gateways": [f"127.0.0.2:{port}"]}))
            with pytest.raises(buftree.InvalidInputError, match="new gateway addresses"):
                client.list_tables()
