"""The clients of a local cluster's directory never reach its copy or its original."""

import json
import shutil
from pathlib import Path

import pyarrow as pa
import pytest
from local_cluster import LocalCluster, run_buftree

import buftree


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
