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


def test_execute_many_yields_while_its_source_waits(client: buftree.Client, counters: str) -> None:
    finished_counts = queue.SimpleQueue()

    def generate_batches() -> Iterator[pa.Table]:
        for count in range(3):
            yield _create_batch(count)
            assert finished_counts.get(timeout=TIMEOUT_SECONDS) == count

    actual = []
    for count, result in enumerate(client.execute_many(counters, generate_batches())):
        actual.append(result["count"].to_pylist())
        finished_counts.put(count)
    assert actual == [[], [0], [1]]


def test_submit_many_acknowledges_while_its_source_waits(
    client: buftree.Client, counters: str
) -> None:
    acknowledgements, seen = queue.SimpleQueue(), []

    def generate_batches() -> Iterator[pa.Table]:
        for count in range(3):
            yield pa.table({"id": [count]})
            seen.append(acknowledgements.get(timeout=TIMEOUT_SECONDS))

    saved = client.submit_many(
        counters, generate_batches(), on_acknowledgement=acknowledgements.put
    )
    assert len(saved) == 3
    assert saved == seen


def test_execute_many_raises_while_its_source_waits(client: buftree.Client, counters: str) -> None:
    source = queue.SimpleQueue()
    source.put(pa.table({"id": ["not a number"]}))
    with pytest.raises(buftree.InvalidInputError, match="not a number"):
        next(client.execute_many(counters, iter(source.get, None)))
    source.put(None)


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


def test_ended_execute_many_commits_no_later_batch(client: buftree.Client, counters: str) -> None:
    source = queue.SimpleQueue()
    source.put(_create_batch(0))
    results = client.execute_many(counters, iter(source.get, None), max_in_flight=1)
    next(results)
    results.close()
    source.put(_create_batch(1))
    source.put(None)
    wait_until(
        lambda: all(thread.name != "buftree-submit" for thread in threading.enumerate()),
        threading.enumerate,
    )
    assert client.execute(counters, _create_batch(2))["count"].to_pylist() == [0]


def test_ended_execute_many_discards_the_results_that_it_has_not_yielded(
    client: buftree.Client, counters: str
) -> None:
    is_exhausted = threading.Event()

    def generate_batches() -> Iterator[pa.Table]:
        yield from map(_create_batch, range(3))
        # This one is acknowledged only after the others have been handed over.
        yield pa.table({"id": [2]})
        is_exhausted.set()

    results = client.execute_many(counters, generate_batches(), max_in_flight=1)
    next(results)
    assert is_exhausted.wait(TIMEOUT_SECONDS)
    results.close()
    assert [pin for pin in client.list_pins() if pin["table"] == counters] == []


def test_ended_execute_many_discards_the_results_of_batches_in_flight(
    client: buftree.Client, counters: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    is_saved, has_ended = threading.Event(), threading.Event()

    def delay_second_reply(gateway, command, *arguments):
        reply = upload_batch(gateway, command, *arguments)
        if command["counter"] == 1:
            is_saved.set()
            has_ended.wait(TIMEOUT_SECONDS)
        return reply

    monkeypatch.setattr("buftree._committer.upload_batch", delay_second_reply)
    results = client.execute_many(counters, [_create_batch(0), _create_batch(1)])
    next(results)
    assert is_saved.wait(TIMEOUT_SECONDS)
    results.close()
    has_ended.set()
    assert [pin for pin in client.list_pins() if pin["table"] == counters] == []


def test_generator_that_a_failed_pipeline_is_reading_is_refused(
    client: buftree.Client, counters: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    source = queue.SimpleQueue()
    is_waiting = threading.Event()

    def upload_once_waiting(*arguments: object) -> dict:
        assert is_waiting.wait(TIMEOUT_SECONDS)
        return upload_batch(*arguments)

    def generate_batches() -> Iterator[pa.Table]:
        yield pa.table({"unknown": [1]})
        is_waiting.set()
        with contextlib.suppress(queue.Empty):
            yield source.get(timeout=TIMEOUT_SECONDS)

    monkeypatch.setattr("buftree._committer.upload_batch", upload_once_waiting)
    batches = generate_batches()
    with pytest.raises(buftree.InvalidInputError):
        list(client.execute_many(counters, batches))
    with pytest.raises(ValueError, match="generator already executing"):
        list(client.execute_many(counters, batches))
    source.put(_create_batch(1))


def test_batch_that_an_ended_pipeline_took_is_not_applied_after_later_ones(
    client: buftree.Client, table: str
) -> None:
    client.create_table(table, pa.schema({"id": pa.int64(), "version": pa.int64()}), ["id"])
    is_waiting, has_ended = threading.Event(), threading.Event()
    reading_threads = []

    def generate_batches() -> Iterator[pa.Table]:
        yield pa.table({"id": [1], "version": [0]})
        reading_threads.append(threading.current_thread())
        is_waiting.set()
        has_ended.wait(TIMEOUT_SECONDS)
        yield pa.table({"id": [1], "version": [1]})
        yield pa.table({"id": [1], "version": [2]})

    batches = generate_batches()
    results = client.execute_many(table, batches)
    next(results)
    assert is_waiting.wait(TIMEOUT_SECONDS)
    results.close()
    has_ended.set()
    reading_threads[0].join(TIMEOUT_SECONDS)
    client.submit(table, next(batches))
    assert list(client.execute_many(table, batches)) == []
    result = client.execute(table, pa.table({"op": ["lookup"], "id": [1]}))
    assert result["version"].to_pylist() == [2]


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


def test_reader_that_ends_after_its_pipeline_is_not_committed(
    client: buftree.Client, counters: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    is_reading, has_ended = threading.Event(), threading.Event()
    cancellations = []
    has_uploaded = threading.Event()

    def record_upload(*arguments: object) -> dict:
        cancellations.append(arguments[-1])
        try:
            return upload_batch(*arguments)
        finally:
            if is_reading.is_set():
                has_uploaded.set()

    def generate_truncated_rows() -> Iterator[pa.RecordBatch]:
        yield from _create_batch(2).to_batches()
        is_reading.set()
        has_ended.wait(TIMEOUT_SECONDS)

    monkeypatch.setattr("buftree._committer.upload_batch", record_upload)
    monkeypatch.setattr("buftree._committer.CANCELLATION_TIMEOUT_SECONDS", 0)
    reader = pa.RecordBatchReader.from_batches(_create_batch(2).schema, generate_truncated_rows())
    batches = [_create_batch(1), reader]
    results = client.execute_resumable(
        counters, batches, session=counters, is_stored=lambda _: False
    )
    next(results)
    assert is_reading.wait(TIMEOUT_SECONDS)
    results.close()
    assert cancellations[-1].wait(TIMEOUT_SECONDS)
    has_ended.set()
    assert has_uploaded.wait(TIMEOUT_SECONDS)
    assert client.open_session(counters, resume=True).next_counter == 1


@pytest.mark.parametrize("max_in_flight", [1, 8])
def test_iterable_is_resumed_after_the_callback_of_a_batch_that_was_in_flight_alone(
    client: buftree.Client, counters: str, monkeypatch: pytest.MonkeyPatch, max_in_flight: int
) -> None:
    monkeypatch.setattr("buftree._batch_queue._CALLBACK_TIMEOUT_SECONDS", TIMEOUT_SECONDS)
    is_resumed = threading.Event()
    overlaps = []

    def generate_batches() -> Iterator[object]:
        rows = pa.table({"id": [1]})
        yield rows if max_in_flight == 1 else rows.to_reader()
        is_resumed.set()

    client.submit_many(
        counters,
        generate_batches(),
        on_acknowledgement=lambda _: overlaps.append(is_resumed.wait(0.5)),
        max_in_flight=max_in_flight,
    )
    assert overlaps == [False]


def test_callback_may_wait_for_a_lock_of_the_iterable(
    client: buftree.Client, counters: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("buftree._batch_queue._CALLBACK_TIMEOUT_SECONDS", 0.1)
    lock = threading.Lock()

    def generate_readers() -> Iterator[pa.RecordBatchReader]:
        with lock:
            yield pa.table({"id": [1]}).to_reader()

    def acquire_lock(_: object) -> None:
        assert lock.acquire(timeout=TIMEOUT_SECONDS)

    client.submit_many(counters, generate_readers(), on_acknowledgement=acquire_lock)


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
