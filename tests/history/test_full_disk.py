"""Nodes on small loop-mounted file systems. These tests need permission to mount."""

import contextlib
import functools
import itertools
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np
import pytest
from cli_clients import EXIT_REFUSED
from cluster_under_test import run_checked_cluster
from events import Op
from local_cluster import MIB, wait_until
from small_disks import fill_disk, mount_small_disk

MountDisk = Callable[[int, int], Path]


@pytest.fixture
def mount_disk(tmp_path: Path) -> Iterator[MountDisk]:
    """Mounts a new file system as the data directory of a node, given its id and a size in MiB."""

    def mount(node_id: int, size_mib: int) -> Path:
        directory = tmp_path / "cluster" / f"node{node_id}"
        stack.enter_context(mount_small_disk(directory, tmp_path / f"disk{node_id}.img", size_mib))
        return directory

    with contextlib.ExitStack() as stack:
        yield mount


def test_inserts_fill_the_disks(tmp_path: Path, mount_disk: MountDisk) -> None:
    directories = [mount_disk(node_id, 256) for node_id in range(2)]
    with run_checked_cluster(tmp_path, 2) as cluster:
        workload = cluster.context.workload
        client = cluster.load.create_command_line_client("cli")
        sessions = (f"session{index}" for index in itertools.count())

        def submit_operations(op: Op, start_key: int, key_count: int) -> int:
            batch = workload.generate_point_batch([(op, start_key + np.arange(key_count))])
            return client.submit_files(next(sessions), [batch])

        def get_free_bytes() -> list[int]:
            return [shutil.disk_usage(directory).free for directory in directories]

        batch_size, end_key = 20_000, 0
        while (exit_code := submit_operations(Op.INSERT, end_key, batch_size)) == 0:
            end_key += batch_size
        assert exit_code == EXIT_REFUSED
        assert end_key > batch_size, f"refused with {get_free_bytes()} bytes free"

        assert submit_operations(Op.LOOKUP, 0, 100) == 0
        assert client.export_table() == 0
        for start_key in range(batch_size, end_key, batch_size):
            assert submit_operations(Op.DELETE, start_key, batch_size) == 0
        wait_until(lambda: submit_operations(Op.INSERT, end_key, batch_size) == 0, get_free_bytes)


@pytest.mark.parametrize("full_disk_count", [1, 3])
def test_another_program_fills_disks_under_load(
    tmp_path: Path, mount_disk: MountDisk, full_disk_count: int
) -> None:
    paths = [mount_disk(node_id, 2048) / "filler" for node_id in range(full_disk_count)]
    with run_checked_cluster(tmp_path, 3) as cluster:
        cluster.load.start_clients()
        cluster.wait_for_data()
        for path in paths:
            size = shutil.disk_usage(path.parent).free - 256 * MIB
            subprocess.run(["fallocate", "--length", str(size), path], check=True)
        for _ in range(20):  # takes the space that the nodes release, too
            for path in paths:
                fill_disk(path)
            time.sleep(0.3)
        for path in paths:
            path.unlink()
        cluster.wait_for_repair()
        cluster.wait_for_progress()


def test_deletes_commit_during_a_repair_that_does_not_fit(
    tmp_path: Path, mount_disk: MountDisk
) -> None:
    directories = [mount_disk(node_id, 128) for node_id in range(4)]
    with run_checked_cluster(tmp_path, 4, "--repair-delay", "1s") as cluster:
        context = cluster.context
        client = cluster.load.create_command_line_client("cli")
        sessions = (f"session{index}" for index in itertools.count())
        batch_size, end_key = 10_000, 0

        def submit_operations(op: Op, start_key: int) -> int:
            batch = context.workload.generate_point_batch([(op, start_key + np.arange(batch_size))])
            return client.submit_files(next(sessions), [batch])

        def get_free_bytes() -> list[int]:
            return [shutil.disk_usage(directory).free for directory in directories]

        def has_settled() -> bool:
            free_bytes = get_free_bytes()
            time.sleep(3)
            return free_bytes == get_free_bytes()

        # The other three disks then lack the space for the lost one's data.
        capacity_bytes = sum(get_free_bytes())
        while sum(cluster.get_node_counters("stored_bytes")) < 0.7 * capacity_bytes:
            insert_batch = functools.partial(submit_operations, Op.INSERT, end_key)
            wait_until(lambda insert=insert_batch: insert() == 0, get_free_bytes)
            end_key += batch_size
        lost_node = cluster.list_processes("node")[3]
        cluster.kill_processes([lost_node])
        cluster.wait_until_down([lost_node])
        wait_until(has_settled, get_free_bytes)
        # The reserve is a tenth of a disk, of which merges may be using some.
        assert min(get_free_bytes()) > capacity_bytes / 4 / 20, get_free_bytes()

        for start_key in range(0, end_key // 2, batch_size):
            assert submit_operations(Op.DELETE, start_key) == 0, get_free_bytes()
        cluster.wait_for_repair([lost_node])
        wait_until(lambda: submit_operations(Op.INSERT, end_key) == 0, get_free_bytes)
