"""Open bugs of the clients."""

import queue
import threading
from collections.abc import Iterator

import pyarrow as pa
import pytest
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
    reason="a cancelled reader that blocks for over 5 s takes rows from a later use of its cursor",
    raises=AssertionError,
    strict=True,
)
def test_blocked_reader_of_an_ended_pipeline_takes_no_later_row(
    client: buftree.Client, table: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("buftree._committer.CANCELLATION_TIMEOUT_SECONDS", 0)
    client.create_table(table, _ROWS.schema, ["id"])
    source = queue.SimpleQueue()
    is_waiting, has_taken_rows = threading.Event(), threading.Event()

    def generate_rows() -> Iterator[pa.RecordBatch]:
        is_waiting.set()
        rows = source.get(timeout=TIMEOUT_SECONDS)
        has_taken_rows.set()
        yield rows

    reader = pa.RecordBatchReader.from_batches(_ROWS.schema, generate_rows())
    results = client.execute_many(table, [_ROWS, reader])
    next(results)
    is_waiting.wait(30)
    results.close()
    source.put(_ROWS.to_batches()[0])
    assert not has_taken_rows.wait(30)
