"""Open bugs of the clients."""

import queue
import threading
from collections.abc import Iterator

import pyarrow as pa
import pytest
from local_cluster import TIMEOUT_SECONDS, LocalCluster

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
    reason="a repeated session reports an unknown outcome for an invalid batch that it had skipped",
    raises=AssertionError,
    strict=True,
)
def test_skipped_invalid_batch_is_invalid_again(cluster: LocalCluster, table: str) -> None:
    error_classes = []
    with buftree.connect(cluster.directory, retry_timeout=2) as client:
        client.create_table(table, _ROWS.schema, ["id"])
        for _ in range(2):
            session = client.open_session(table)
            try:
                session.submit(table, pa.table({"id": ["not a number"]}))
            except buftree.BuftreeError as error:
                error_classes.append(type(error))
            session.submit(table, _ROWS)
    assert error_classes == [buftree.InvalidInputError] * 2
