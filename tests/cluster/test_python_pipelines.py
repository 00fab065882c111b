"""Pipelines of the Python client whose source blocks, or whose consumer crashes."""

import contextlib
import functools
import itertools
import queue
import sqlite3
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator

import pyarrow as pa
import pytest
from local_cluster import REPOSITORY, TIMEOUT_SECONDS, wait_until

import buftree
from buftree._upload import upload_batch


@pytest.fixture
def counters(client: buftree.Client, table: str) -> str:
    client.create_table(table, pa.schema({"id": pa.int64(), "count": pa.int64()}), ["id"])
    return table


def _create_batch(count: int) -> pa.Table:
    """Reads the previous count, then replaces it."""
    return pa.table({"op": ["lookup", "insert"], "id": [1, 1], "count": [None, count]})


def test_execute_many_yields_before_its_source_waits(client: buftree.Client, counters: str) -> None:
    finished_counts = queue.SimpleQueue()

    def generate_batches() -> Iterator[pa.Table]:
        for count in range(3):
            yield _create_batch(count)
            yield None
            assert finished_counts.get_nowait() == count

    actual = []
    for count, result in enumerate(client.execute_many(counters, generate_batches())):
        actual.append(result["count"].to_pylist())
        finished_counts.put(count)
    assert actual == [[], [0], [1]]


def test_submit_many_acknowledges_before_its_source_waits(
    client: buftree.Client, counters: str
) -> None:
    acknowledgements, seen = queue.SimpleQueue(), []

    def generate_batches() -> Iterator[pa.Table]:
        for count in range(3):
            yield pa.table({"id": [count]})
            yield None
            seen.append(acknowledgements.get_nowait())

    saved = client.submit_many(
        counters, generate_batches(), on_acknowledgement=acknowledgements.put
    )
    assert len(saved) == 3
    assert saved == seen


def test_execute_many_raises_before_its_source_waits(client: buftree.Client, counters: str) -> None:
    def generate_batches() -> Iterator[pa.Table | None]:
        yield pa.table({"id": ["not a number"]})
        yield None
        pytest.fail("the source was resumed")

    with pytest.raises(buftree.InvalidInputError, match="not a number"):
        next(client.execute_many(counters, generate_batches()))


def test_submit_many_reads_its_source_in_the_calling_thread(
    client: buftree.Client, counters: str
) -> None:
    with contextlib.closing(sqlite3.connect(":memory:")) as database:
        rows = database.execute("VALUES (1), (2), (3)")
        assert len(client.submit_many(counters, (pa.table({"id": row}) for row in rows))) == 3


def _run_job(client: buftree.Client, table: str, stored: dict, crash_index: int | None = None):
    batches = [pa.table({"id": [2]}), *map(_create_batch, range(6))]
    results = client.execute_resumable(table, batches, session=table, is_stored=stored.__contains__)
    with contextlib.closing(results):
        for index, (sequence, result) in enumerate(results):
            if index == crash_index:
                return sequence
            assert sequence not in stored
            stored[sequence] = result["count"].to_pylist()
    return None


def _is_available(client: buftree.Client, table: str, sequence: int) -> bool:
    try:
        client.read_result(table, sequence)
    except (buftree.InvalidInputError, buftree.ResultExpiredError):
        return False
    return True


def test_resumable_job_stores_each_result_once(client: buftree.Client, counters: str) -> None:
    stored = {}
    for crash_index, stored_count in [(2, 2), (0, 2), (1, 3), (None, 6), (None, 6)]:
        _run_job(client, counters, stored, crash_index)
        assert len(stored) == stored_count
    assert [stored[sequence] for sequence in sorted(stored)] == [[], [0], [1], [2], [3], [4]]
    wait_until(lambda: not any(_is_available(client, counters, s) for s in stored), stored.copy)


def test_resumable_job_reports_a_lost_result(client: buftree.Client, counters: str) -> None:
    stored = {}
    lost_sequence = _run_job(client, counters, stored, crash_index=2)
    client.confirm_results([lost_sequence])
    with pytest.raises(buftree.ResultExpiredError, match=f"batch {lost_sequence} "):
        _run_job(client, counters, stored)
    assert len(stored) == 2


def test_import_names_the_missing_flight_library() -> None:
    code = "import sys; sys.modules['pyarrow._flight'] = None; import buftree"
    process = subprocess.run(
        [sys.executable, "-c", code], cwd=REPOSITORY / "python", capture_output=True, text=True
    )
    assert "install the package libarrow-flight" in process.stderr


@pytest.mark.parametrize("is_in_flight", [False, True])
def test_ended_execute_many_discards_the_results_that_it_has_not_yielded(
    client: buftree.Client, counters: str, monkeypatch: pytest.MonkeyPatch, is_in_flight: bool
) -> None:
    is_taken, is_saved, is_closing = (threading.Event() for _ in range(3))

    def generate_batches() -> Iterator[pa.Table]:
        yield from map(_create_batch, range(3))
        is_taken.set()

    def delay_last_reply(gateway, command, *arguments):
        assert is_taken.wait(TIMEOUT_SECONDS)
        reply = upload_batch(gateway, command, *arguments)
        if command["counter"] == 2:
            is_saved.set()
            assert not is_in_flight or is_closing.wait(TIMEOUT_SECONDS)
        return reply

    monkeypatch.setattr("buftree._committer.upload_batch", delay_last_reply)
    results = client.execute_many(counters, generate_batches())
    next(results)
    assert is_saved.wait(TIMEOUT_SECONDS)
    threading.Timer(0.2, is_closing.set).start()
    results.close()
    assert [pin for pin in client.list_pins() if pin["table"] == counters] == []


@pytest.mark.parametrize("method", ["submit_many", "execute_many"])
def test_batch_functions_and_their_iterable_may_share_a_connection(
    client: buftree.Client, table: str, method: str
) -> None:
    schema = pa.schema({"id": pa.int64()})
    query_count = 0

    def run_query(ids: range) -> pa.RecordBatchReader:
        """As in DuckDB, a reader ends without an error at the connection's next query."""
        nonlocal query_count
        query_count += 1
        query_number = query_count
        current_ids = itertools.takewhile(lambda _: query_number == query_count, ids)
        rows = (pa.record_batch([[value]], schema=schema) for value in current_ids)
        return pa.RecordBatchReader.from_batches(schema, rows)

    def generate_functions() -> Iterator[Callable[[], pa.RecordBatchReader]]:
        for first_id in range(0, 400, 100):
            run_query(range(0))
            yield functools.partial(run_query, range(first_id, first_id + 100))

    client.create_table(table, schema, ["id"])
    list(getattr(client, method)(table, generate_functions()))
    assert client.execute(table, pa.table({"op": ["range"]}))["id"].to_pylist() == list(range(400))


@pytest.mark.parametrize("method", ["submit_many", "execute_many"])
def test_window_of_one_batch_alternates_between_source_and_consumer(
    client: buftree.Client, counters: str, method: str
) -> None:
    events = []

    def generate_batches() -> Iterator[pa.Table]:
        for count in range(3):
            events.append("read")
            yield _create_batch(count)

    def record_delivery(_: object) -> None:
        events.append("deliver")

    if method == "submit_many":
        client.submit_many(
            counters, generate_batches(), on_acknowledgement=record_delivery, max_in_flight=1
        )
    else:
        for result in client.execute_many(counters, generate_batches(), max_pending_results=1):
            record_delivery(result)
    assert events == ["read", "deliver"] * 3


@pytest.mark.parametrize("error_class", [pa.ArrowInvalid, MemoryError])
@pytest.mark.parametrize("method", ["execute", "execute_many"])
def test_result_that_is_too_large_for_the_client_stays_readable(
    client: buftree.Client,
    counters: str,
    monkeypatch: pytest.MonkeyPatch,
    method: str,
    error_class: type[Exception],
) -> None:
    def raise_error(*_: object) -> None:
        raise error_class("too large")

    client.execute(counters, _create_batch(0))
    batch = _create_batch(1)
    with monkeypatch.context() as patch:
        patch.setattr("buftree._results.sort_distinct_rows", raise_error)
        with pytest.raises(buftree.UnknownOutcomeError) as raised:
            list(getattr(client, method)(counters, batch if method == "execute" else [batch]))
    assert client.read_result(counters, raised.value.sequence)["count"].to_pylist() == [0]
