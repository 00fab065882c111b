"""Open bugs of directories that released binaries have written."""

import contextlib
import fcntl
import json
import shutil
import tarfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import IO

import pytest
import release_fixture
from bounded_cluster import BoundedCluster, convert_errors_to_assertions, open_bounded_cluster

_SALVAGE_TIMEOUT_SECONDS = 12


def _acquire_port_lock(cluster: BoundedCluster, file: IO[str]) -> None:
    """Like `port_lock` of test_upgrade.py, but only until the cluster's deadline."""
    while True:
        try:
            return fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            cluster.sleep_before_retry()


@contextlib.contextmanager
def _extract_released_cluster(directory: Path) -> Iterator[BoundedCluster]:
    with (
        convert_errors_to_assertions(),
        open("/tmp/buftree-release-fixture.lock", "w") as lock_file,
        open_bounded_cluster(directory) as cluster,
    ):
        _acquire_port_lock(cluster, lock_file)
        with tarfile.open(release_fixture.FIXTURE_DIRECTORY / "cluster-0.2.0.tar.xz") as archive:
            archive.extractall(cluster.directory, filter="tar")
        yield cluster


def _write_checkpoints(cluster: BoundedCluster) -> None:
    cluster.run_command("submit", "empty", "-", input_text="id\n1\n")
    cluster.wait_for_status(
        lambda status: (
            status["planned_sequence"] == status["sequence"]
            and status["durable_round"] == status["planned_round"]
        )
    )


@pytest.mark.xfail(
    reason="node --salvage serves nothing from an outdated directory that 0.2.0 wrote last",
    raises=AssertionError,
)
def test_released_directory_can_be_salvaged(tmp_path: Path) -> None:
    with _extract_released_cluster(tmp_path) as cluster:
        directory = cluster.directory / "node0"
        old_directory = shutil.copytree(directory, directory.with_suffix(".old"))
        cluster.run_command("cluster", "start", "--flush-interval=200ms", "--repair-delay=1h")
        _write_checkpoints(cluster)
        _write_checkpoints(cluster)
        arguments = cluster.read_command_lines()["node0"]
        cluster.kill_server("node0")
        shutil.rmtree(directory)
        old_directory.rename(directory)
        cluster.launch_servers({"node0": [*arguments, "--disk-bandwidth=300KiB"]})
        cluster.wait_for_status(lambda status: status["backfilling_shard_count"])
        cluster.kill_server("node1")
        cluster.wait_for_status(lambda status: status["unreachable_shard_count"])

        cluster.kill_server("node0")
        cluster.launch_servers({"node0": [*arguments, "--salvage"]})
        deadline = time.monotonic() + _SALVAGE_TIMEOUT_SECONDS
        cluster.wait_for_status(
            lambda status: status["unreachable_shard_count"] == 0 or time.monotonic() > deadline
        )
        process = cluster.try_command("status", "--json")
        assert process, "the command timed out"
        assert json.loads(process.stdout)["unreachable_shard_count"] == 0, "nothing is salvaged"
