"""Open bugs of the clients."""

import queue
import shutil
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path

import pyarrow as pa
import pytest
from local_cluster import BINARY, TIMEOUT_SECONDS, LocalCluster

import buftree

_ROWS = pa.table({"id": [1]})


@pytest.mark.xfail(
    reason="after its loop has ended, execute_many discards the batch that it was waiting for",
    raises=AssertionError,
    strict=True,
)
def test_ended_pipeline_leaves_the_next_batch_in_its_queue(
    client: buftree.Client, table: str
) -> None:
    client.create_table(table, _ROWS.schema, ["id"])
    source = queue.SimpleQueue()
    is_waiting, has_taken_batch = threading.Event(), threading.Event()

    def generate_batches() -> Iterator[pa.Table]:
        yield _ROWS
        is_waiting.set()
        batch = source.get(timeout=TIMEOUT_SECONDS)
        has_taken_batch.set()
        yield batch

    results = client.execute_many(table, generate_batches())
    next(results)
    is_waiting.wait(30)
    results.close()
    source.put(_ROWS)
    assert not has_taken_batch.wait(30)


@pytest.mark.xfail(
    reason="export --resume takes the rows of a diverged copy of the cluster that made its plan",
    raises=AssertionError,
    strict=True,
)
def test_export_is_not_resumed_on_a_diverged_copy(
    private_cluster: LocalCluster, tmp_path: Path
) -> None:
    cluster, export = private_cluster, ["export", "ids", "--output", tmp_path / "export"]
    cluster.start(2)
    with buftree.connect(cluster.directory) as client:
        client.create_table("ids", _ROWS.schema, ["id"])
    cluster.stop()
    shutil.copytree(cluster.directory, tmp_path / "copy")
    for row_id in range(2):
        cluster.start(2)
        with buftree.connect(cluster.directory) as client:
            client.submit("ids", pa.table({"id": [row_id]}))
        if row_id == 0:
            cluster.run(*export, "--plan-only")
            cluster.stop()
            shutil.rmtree(cluster.directory)
            (tmp_path / "copy").rename(cluster.directory)
    command = [BINARY, *export, "--resume", "--cluster", cluster.directory]
    assert subprocess.run(command, timeout=TIMEOUT_SECONDS).returncode == 2
