"""Open bugs of the clients."""

import contextlib
import json
import queue
import shutil
import threading
from collections.abc import Iterator
from pathlib import Path

import pyarrow as pa
import pytest
from bounded_cluster import open_bounded_cluster
from local_cluster import TIMEOUT_SECONDS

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
    reason="export --resume accepts the complete export of a diverged copy of the cluster",
    raises=AssertionError,
)
def test_complete_export_of_a_diverged_copy_is_refused(tmp_path: Path) -> None:
    with open_bounded_cluster(tmp_path) as cluster:
        arguments = ("export", "records", "--resume", "--output", tmp_path / "export")
        cluster.run_command("cluster", "start", "--nodes=2")
        cluster.create_table("records")
        cluster.run_command("cluster", "stop")
        shutil.copytree(cluster.directory, tmp_path / "copy")
        cluster.run_command("cluster", "start")
        cluster.run_command("submit", "records", "-", input_text="id\n1\n")
        cluster.run_command(*arguments)
        cluster.run_command("cluster", "stop")
        shutil.rmtree(cluster.directory)
        (tmp_path / "copy").rename(cluster.directory)
        cluster.run_command("cluster", "start")
        cluster.run_command("submit", "records", "-", input_text="id\n2\n")
        process = cluster.try_command(*arguments)
        assert process
        assert process.returncode == 2


@pytest.mark.xfail(
    reason="a client of a stopped 0.2.0 copy reaches an original that starts after it connected",
    raises=AssertionError,
)
def test_client_of_a_stopped_copy_leaves_an_original_that_starts_later(tmp_path: Path) -> None:
    with open_bounded_cluster(tmp_path) as cluster:
        cluster.run_command("cluster", "start", "--nodes=2")
        cluster.create_table("records")
        cluster.run_command("cluster", "stop")
        config = json.loads((cluster.directory / "cluster.json").read_text())
        # Version 0.2.0 did not record it.
        del config["directory"]
        (tmp_path / "cluster.json").write_text(json.dumps(config))
        with buftree.connect(tmp_path) as client:
            cluster.run_command("cluster", "start")
            with contextlib.suppress(buftree.BuftreeError):
                client.drop_table("records")
        assert "records" in cluster.run_command("list-tables")
