"""Open bugs of full disks."""

import contextlib
import os
import shutil
import time

import pyarrow as pa
import pytest
from local_cluster import MIB
from small_disks import fill_disk, mount_small_disk

import buftree

_DISK_MIB = 256
_TABLE_MIB = 20


def _create_records(first_id, count):
    ids = range(first_id, first_id + count)
    return pa.table({"id": ids, "data": [os.urandom(1024) for _ in ids]})


@pytest.mark.xfail(
    reason="a drop frees space only after a flush, for which a completely full disk has no space",
    raises=AssertionError,
)
def test_drop_frees_space_on_a_completely_full_disk(private_cluster, tmp_path):
    cluster, node_directory = private_cluster, private_cluster.directory / "node0"
    with contextlib.ExitStack() as stack:
        stack.enter_context(mount_small_disk(node_directory, tmp_path / "image", _DISK_MIB))
        stack.callback(cluster.stop)
        cluster.start(1, "--replication-factor=1", "--memory=64MiB", "--disk-bandwidth=8MiB")
        client = stack.enter_context(buftree.connect(cluster.directory))
        for name in ("dropped", "kept"):
            client.create_table(name, _create_records(0, 1).schema, ["id"])
        client.submit("dropped", _create_records(0, _TABLE_MIB * 1024))
        cluster.wait_for_status(lambda status: status["durable_round"] == status["planned_round"])
        cluster.wait_for_status(lambda _: cluster.get_node_counters("log_disk_bytes")[0] < 4 * MIB)
        # The node needs seconds to flush this, and cannot hold it in memory.
        client.submit("kept", _create_records(0, 48 * 1024))
        fill_disk(node_directory / "other")
        client.drop_table("dropped")

        def has_space():
            return shutil.disk_usage(node_directory).free > _TABLE_MIB * MIB // 2

        deadline = time.monotonic() + 30
        while not has_space() and time.monotonic() < deadline:
            time.sleep(0.2)
        assert has_space()
