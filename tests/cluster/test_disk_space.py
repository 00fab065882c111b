"""Nodes on small loop-mounted file systems keep answering queries, and can free space."""

import contextlib
import json
import shutil
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from bounded_cluster import BoundedCluster, open_bounded_cluster
from local_cluster import MIB
from small_disks import fill_disk, mount_small_disk

import buftree

_MAX_KEY = 2 * 10**11
_REFUSED_EXIT_CODE = 3
_RESULT_TIMEOUT_SECONDS = 180
_TEST_TIMEOUT_SECONDS = 500


@contextlib.contextmanager
def _open_cluster_on_small_disks(
    directory: Path, sizes_mib: list[int], *options: str
) -> Iterator[BoundedCluster]:
    """Creates the table `other`, and the temporary directory `inputs` in `directory`."""
    with (
        open_bounded_cluster(directory, _TEST_TIMEOUT_SECONDS) as cluster,
        contextlib.ExitStack() as stack,
    ):
        (directory / "inputs").mkdir()
        stack.callback(shutil.rmtree, directory / "inputs")
        for index, size_mib in enumerate(sizes_mib):
            node_directory = cluster.directory / f"node{index}"
            stack.enter_context(
                mount_small_disk(node_directory, directory / f"image{index}", size_mib)
            )
        stack.callback(cluster.kill_servers)
        cluster.run_command(
            "cluster",
            "start",
            f"--nodes={len(sizes_mib)}",
            "--memory=64MiB",
            "--flush-interval=3s",
            *options,
        )
        cluster.create_table("other")
        cluster.run_command("submit", "other", "-", input_text="id\n1\n")
        yield cluster


def _assert_other_table_answers(cluster: BoundedCluster) -> None:
    # The first results may arrive before the disks are full.
    for index in range(5):
        process = cluster.try_command(
            *("submit", "other", "-", "--results", cluster.directory.parent / f"results{index}"),
            input_text="op,id\nlookup,1\n",
            timeout_seconds=_RESULT_TIMEOUT_SECONDS,
        )
        assert process, f"no result within {_RESULT_TIMEOUT_SECONDS} s"
        assert process.returncode == 0, process


def _is_durable(status: dict[str, Any]) -> bool:
    is_planned = status["planned_sequence"] == status["sequence"]
    return bool(is_planned and status["durable_round"] == status["planned_round"])


def _create_rows(keys: np.ndarray, value_bytes: int) -> pa.Table:
    generator = np.random.default_rng(1)
    return pa.table({"id": keys, "data": [generator.bytes(value_bytes) for _ in keys]})


def _create_skewed_batch() -> pa.Table:
    """One key range has 2% of the rows and nearly all of the bytes."""
    generator = np.random.default_rng(1)
    large_rows = _create_rows(_MAX_KEY // 2 + 1 + np.arange(2040), 50_000)
    small_rows = _create_rows(generator.integers(_MAX_KEY, size=102_000), 8)
    rows = pa.concat_tables([large_rows, small_rows])
    return rows.take(generator.permutation(len(rows)))


def test_large_rows_in_one_range_do_not_stop_other_tables(tmp_path: Path) -> None:
    input_path = tmp_path / "inputs" / "rows.parquet"
    with _open_cluster_on_small_disks(tmp_path, [116] * 8) as cluster:
        pq.write_table(_create_rows(np.arange(0, _MAX_KEY, 10**7), 1000), input_path)
        cluster.run_command("create-table", "records", "--from", input_path, "--key", "id")
        cluster.run_command("submit", "records", input_path)
        cluster.wait_for_status(_is_durable)

        pq.write_table(_create_skewed_batch(), input_path)
        process = cluster.try_command("submit", "records", input_path, "--retry-timeout=1s")
        assert process, "the command timed out"
        assert process.returncode in (0, _REFUSED_EXIT_CODE), process
        _assert_other_table_answers(cluster)


def test_deletes_on_unequal_disks_do_not_stop_other_tables(tmp_path: Path) -> None:
    generator = np.random.default_rng(1)
    with _open_cluster_on_small_disks(tmp_path, [72, 72, 400, 400]) as cluster:
        input_directory = tmp_path / "inputs"
        delete_paths = []
        for batch_index in range(100):
            keys = pa.array([generator.bytes(100) for _ in range(20_000)])
            path = input_directory / "inserts.parquet"
            pq.write_table(pa.table({"id": keys, "value": np.arange(len(keys))}), path)
            if batch_index == 0:
                cluster.run_command("create-table", "records", "--from", path, "--key", "id")
            process = cluster.try_command("submit", "records", path, "--retry-timeout=1s")
            assert process, "the command timed out"
            if process.returncode == _REFUSED_EXIT_CODE:
                break
            assert process.returncode == 0, process
            for offset in range(0, len(keys), 5000):
                delete_paths.append(input_directory / f"deletes{len(delete_paths)}.parquet")
                deletes = pa.table({"op": ["delete"] * 5000, "id": keys.slice(offset, 5000)})
                pq.write_table(deletes, delete_paths[-1])

        # Deletes may wait for space, or be refused.
        cluster.try_command("submit", "records", *delete_paths, timeout_seconds=10)
        _assert_other_table_answers(cluster)


def test_drop_frees_space_on_a_completely_full_disk(tmp_path: Path) -> None:
    input_path = tmp_path / "inputs" / "rows.parquet"
    options = ("--replication-factor=1", "--disk-bandwidth=8MiB")
    with _open_cluster_on_small_disks(tmp_path, [256], *options) as cluster:
        node_directory = cluster.directory / "node0"
        pq.write_table(_create_rows(np.arange(60 * 1024), 1024), input_path)
        for name in ("dropped", "kept"):
            cluster.run_command("create-table", name, "--from", input_path, "--key", "id")
        cluster.run_command("submit", "dropped", input_path)
        cluster.wait_for_status(_is_durable)
        # The node needs seconds to flush this, and cannot hold it in memory.
        kept_rows = _create_rows(np.arange(40 * 1024), 1024)
        pq.write_table(kept_rows, input_path)
        cluster.run_command("submit", "kept", input_path)
        fill_disk(node_directory / "other")

        cluster.run_command("drop-table", "dropped")
        cluster.wait_for_status(_is_durable)
        cluster.wait_for_status(lambda _: shutil.disk_usage(node_directory).free > 50 * MIB)
        _assert_other_table_answers(cluster)
        cluster.run_command("export", "kept", "--output", tmp_path / "inputs" / "export")
        exported_rows = pq.read_table(sorted((tmp_path / "inputs" / "export").glob("*.parquet")))
        assert exported_rows.to_pydict() == kept_rows.to_pydict()


# With the long interval, the rows of `kept` stay in the log alone.
@pytest.mark.parametrize("options", [[], ["--flush-interval=1h"]], ids=["default", "unflushed"])
def test_drop_frees_log_files_that_it_shares(tmp_path: Path, options: list[str]) -> None:
    input_path = tmp_path / "rows.parquet"
    pq.write_table(_create_rows(np.arange(4096), 1024), input_path)
    with (
        open_bounded_cluster(tmp_path, 90) as cluster,
        contextlib.ExitStack() as stack,
    ):
        node_directory = cluster.directory / "node0"
        stack.enter_context(mount_small_disk(node_directory, tmp_path / "image", 400))
        stack.callback(cluster.kill_servers)
        cluster.run_command("cluster", "start", "--nodes=1", "--replication-factor=1", *options)
        cluster.create_table("kept")
        cluster.run_command("create-table", "dropped", "--from", input_path, "--key", "id")
        for index in range(6):
            # With repeated keys, a flush before the drop would leave only 4 MiB to free.
            pq.write_table(_create_rows(4096 * index + np.arange(4096), 1024), input_path)
            cluster.run_command("submit", "dropped", input_path)
            cluster.run_command("submit", "kept", "-", input_text=f"id\n{index}\n")
        fill_disk(node_directory / "other")
        cluster.run_command("drop-table", "dropped")
        cluster.wait_for_status(lambda _: shutil.disk_usage(node_directory).free > 10 * MIB)

        cluster.kill_server("node0")
        cluster.run_command("cluster", "start")
        cluster.run_command("export", "kept", "--output", tmp_path / "export")
        exported_rows = pq.read_table(sorted((tmp_path / "export").glob("*.parquet")))
        assert exported_rows["id"].to_pylist() == list(range(6))
        assert "copied again" not in (cluster.directory / "logs" / "node0.log").read_text()


def test_removed_segments_leave_space_for_the_next_batch(tmp_path: Path) -> None:
    input_path = tmp_path / "inputs" / "lookups.parquet"
    with _open_cluster_on_small_disks(tmp_path, [256], "--replication-factor=1") as cluster:
        node_directory = cluster.directory / "node0"
        keys = _create_rows(np.arange(20 * 1024), 512)["data"]
        pq.write_table(pa.table({"id": keys}), input_path)
        cluster.run_command("create-table", "records", "--from", input_path, "--key", "id")
        with buftree.connect(cluster.directory) as client:
            # The unconfirmed result keeps the active file of query segments.
            client.submit("other", pa.table({"op": ["lookup"], "id": [1]}))
            used_bytes = shutil.disk_usage(node_directory).used
            client.execute("records", pa.table({"op": ["lookup"] * len(keys), "id": keys}))
            cluster.wait_for_status(
                lambda _: shutil.disk_usage(node_directory).used < used_bytes + 6 * MIB
            )
            # Extending that file does not allocate the freed pages again.
            client.submit("records", pa.table({"op": ["lookup"] * 2500, "id": keys[:2500]}))
            assert shutil.disk_usage(node_directory).used < used_bytes + 9 * MIB


def test_log_is_truncated_after_a_full_node_is_drained(tmp_path: Path) -> None:
    with open_bounded_cluster(tmp_path) as cluster, contextlib.ExitStack() as stack:
        node_directory = cluster.directory / "node2"
        stack.enter_context(mount_small_disk(node_directory, tmp_path / "image", 150))
        stack.callback(cluster.kill_servers)
        cluster.run_command("cluster", "start", "--nodes=3", "--flush-interval=3s")
        cluster.create_table("records")
        cluster.run_command("submit", "records", "-", input_text="id\n1\n")
        fill_disk(node_directory / "other")
        cluster.run_command("drain-node", 2)
        drained_round = json.loads(cluster.run_command("status", "--json"))["planned_round"]
        cluster.run_command("submit", "records", "-", input_text="id\n2\n")
        cluster.wait_for_status(lambda status: status["durable_round"] > drained_round)
        # The node is now joining, which does not delay a start.
        cluster.run_command("cluster", "start")


def test_one_of_two_full_disks_refuses_no_lookup_or_table_command(tmp_path: Path) -> None:
    with _open_cluster_on_small_disks(tmp_path, [150, 150]) as cluster:
        for lookup_count in (100_000, 2):
            fill_disk(cluster.directory / "node0" / "other")
            output_directory = tmp_path / f"results{lookup_count}"
            lookups = "".join(f"lookup,{key}\n" for key in range(lookup_count))
            cluster.run_command(
                "submit",
                "other",
                "-",
                "--results",
                output_directory,
                input_text=f"op,id\n{lookups}",
            )
            assert pq.read_table(output_directory)["id"].to_pylist() == [1]
        cluster.create_table("new")
        cluster.run_command("drop-table", "new")
