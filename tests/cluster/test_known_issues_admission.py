"""Open bugs of the admission of batches by disk space."""

import contextlib
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from bounded_cluster import open_bounded_cluster
from small_disks import mount_small_disk

_NODE_COUNT = 8
_DISK_MIB = 116
_MAX_KEY = 2 * 10**11
_REFUSED_EXIT_CODE = 3
_RESULT_TIMEOUT_SECONDS = 20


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


@pytest.mark.xfail(
    reason="a batch whose large rows lie in one key range is admitted beyond the space of that "
    "range's disks, and then no table answers",
    raises=AssertionError,
)
def test_large_rows_in_one_range_do_not_stop_other_tables(tmp_path: Path) -> None:
    input_path = tmp_path / "input.parquet"
    with open_bounded_cluster(tmp_path) as cluster, contextlib.ExitStack() as stack:
        stack.callback(input_path.unlink, missing_ok=True)
        for index in range(_NODE_COUNT):
            directory, image_path = cluster.directory / f"node{index}", tmp_path / f"image{index}"
            stack.enter_context(mount_small_disk(directory, image_path, _DISK_MIB))
        stack.callback(cluster.kill_servers)
        cluster.run_command(
            "cluster", "start", f"--nodes={_NODE_COUNT}", "--memory=64MiB", "--flush-interval=3s"
        )
        cluster.create_table("other")
        cluster.run_command("submit", "other", "-", input_text="id\n1\n")
        pq.write_table(_create_rows(np.arange(0, _MAX_KEY, 10**7), 1000), input_path)
        cluster.run_command("create-table", "records", "--from", input_path, "--key", "id")
        cluster.run_command("submit", "records", input_path)
        cluster.wait_for_status(lambda status: status["durable_round"] == status["planned_round"])

        pq.write_table(_create_skewed_batch(), input_path)
        process = cluster.try_command("submit", "records", input_path, "--retry-timeout=1s")
        assert process, "the command timed out"
        assert process.returncode in (0, _REFUSED_EXIT_CODE), process
        # The first results may arrive before the disks are full.
        for index in range(5):
            process = cluster.try_command(
                *("submit", "other", "-", "--results", tmp_path / f"results{index}"),
                input_text="op,id\nlookup,1\n",
                timeout_seconds=_RESULT_TIMEOUT_SECONDS,
            )
            assert process, f"no result within {_RESULT_TIMEOUT_SECONDS} s"
            assert process.returncode == 0, process
