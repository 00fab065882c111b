"""The caller's code runs on the calling thread, and a batch that was taken is saved or reported."""

import collections
import contextlib
import gc
import itertools
import pickle
import sys
import threading
from collections.abc import Callable, Iterable, Iterator

import duckdb
import pyarrow as pa
import pytest
from local_cluster import TIMEOUT_SECONDS, LocalCluster, wait_until
from model import read_export

import buftree
from buftree._batch_queue import BatchQueue
from buftree._upload import upload_batch

_SCHEMA = pa.schema({"id": pa.int64()})
_LOOKUP = pa.table({"op": ["lookup"], "id": [0]})
_INVALID_BATCH = pa.table({"unknown": [1]})
_IDS = list(range(10))

with_each_method = pytest.mark.parametrize(
    "method", ["submit_many", "execute_many", "execute_resumable"]
)


@pytest.fixture
def id_table(client: buftree.Client, table: str) -> str:
    client.create_table(table, _SCHEMA, ["id"])
    return table


@pytest.fixture
def may_upload(monkeypatch: pytest.MonkeyPatch) -> Iterator[threading.Event]:
    """Until it is set, every upload of a session but its first is blocked."""
    event = threading.Event()

    def upload_when_allowed(gateway: object, command: dict, *arguments: object) -> dict:
        assert command["counter"] == 0 or event.wait(TIMEOUT_SECONDS)
        return upload_batch(gateway, command, *arguments)

    monkeypatch.setattr("buftree._committer.upload_batch", upload_when_allowed)
    yield event
    event.set()


@pytest.fixture
def read_ahead(monkeypatch: pytest.MonkeyPatch) -> Callable[[Iterable], Iterator]:
    """Wraps an iterable, so that all its batches are taken before the first is saved."""
    has_ended = threading.Event()

    def upload_after_the_end(*arguments: object) -> dict:
        assert has_ended.wait(TIMEOUT_SECONDS)
        return upload_batch(*arguments)

    def generate_batches(batches: Iterable) -> Iterator:
        try:
            yield from batches
        finally:
            has_ended.set()

    monkeypatch.setattr("buftree._committer.upload_batch", upload_after_the_end)
    return generate_batches


def _create_batch(*ids: int) -> pa.Table:
    return pa.table({"id": ids}, _SCHEMA)


def _read_ids(client: buftree.Client, table: str) -> list[int]:
    return read_export(client, table)["id"].to_pylist()


def _run_loop(
    client: buftree.Client, method: str, table: str, batches: Iterable, consume: Callable
) -> None:
    """`consume` is the callback, or the body of the loop."""
    if method == "submit_many":
        client.submit_many(table, batches, on_acknowledgement=consume)
        return
    options = {"session": table, "is_stored": lambda _: False} if "resumable" in method else {}
    with contextlib.closing(getattr(client, method)(table, batches, **options)) as results:
        for result in results:
            consume(result)


def _raise_key_error(*_: object) -> None:
    raise KeyError("injected")


@with_each_method
def test_all_code_of_the_caller_runs_on_the_calling_thread(
    client: buftree.Client, id_table: str, method: str
) -> None:
    threads = collections.defaultdict(set)

    def record_thread(name: str) -> None:
        threads[name].add(threading.current_thread())

    def generate_rows() -> Iterator[pa.RecordBatch]:
        record_thread("reader")
        yield from _LOOKUP.to_batches()

    def open_reader() -> pa.RecordBatchReader:
        record_thread("function")
        return pa.RecordBatchReader.from_batches(_LOOKUP.schema, generate_rows())

    def generate_batches() -> Iterator[buftree.Batch]:
        for _ in range(20):
            record_thread("iterable")
            yield open_reader

    _run_loop(client, method, id_table, generate_batches(), lambda _: record_thread("consumer"))
    names = ["reader", "function", "iterable", "consumer"]
    assert threads == {name: {threading.current_thread()} for name in names}


@with_each_method
def test_consumer_may_share_a_connection_with_the_readers(
    client: buftree.Client, id_table: str, method: str
) -> None:
    connection = duckdb.connect()
    is_open, has_queried = threading.Event(), threading.Event()

    # If the two ran concurrently, the waits would put the query inside the reader's lifetime.
    def generate_batches() -> Iterator[buftree.Batch]:
        yield _LOOKUP
        reader = connection.execute("FROM range(300000) ids(id)").to_arrow_reader(10_000)
        is_open.set()
        has_queried.wait(1)
        yield reader

    def run_query(_: object) -> None:
        is_open.wait(1)
        connection.execute("SELECT 1")
        has_queried.set()

    _run_loop(client, method, id_table, generate_batches(), run_query)
    assert read_export(client, id_table).num_rows == 300_000


def test_function_is_called_before_its_iterable_is_resumed(
    client: buftree.Client, id_table: str
) -> None:
    def generate_functions() -> Iterator[buftree.Batch]:
        for value in _IDS:
            yield lambda: _create_batch(value)  # noqa: B023

    client.submit_many(id_table, generate_functions())
    assert _read_ids(client, id_table) == _IDS


@pytest.mark.parametrize("is_reader", [False, True])
def test_closed_loop_saves_the_batches_that_it_took_and_takes_no_more(
    client: buftree.Client, id_table: str, may_upload: threading.Event, is_reader: bool
) -> None:
    source = collections.deque(range(100))

    def generate_batches() -> Iterator[buftree.Batch]:
        while source:
            batch = _create_batch(source.popleft())
            yield batch.to_reader() if is_reader else batch

    batches = generate_batches()
    results = client.execute_many(id_table, batches)
    next(results)
    threading.Timer(0.2, may_upload.set).start()
    results.close()
    assert [*_read_ids(client, id_table), *source] == list(range(100))
    client.submit_many(id_table, batches)
    assert _read_ids(client, id_table) == list(range(100))


@with_each_method
def test_failed_consumer_loses_no_batch(
    client: buftree.Client, id_table: str, read_ahead: Callable, method: str
) -> None:
    batches = read_ahead([_LOOKUP, *map(_create_batch, range(5))])
    with pytest.raises(KeyError, match="injected"):
        _run_loop(client, method, id_table, batches, _raise_key_error)
    assert _read_ids(client, id_table) == list(range(5))


@with_each_method
@pytest.mark.parametrize("is_spooled", [False, True])
def test_error_returns_the_batches_that_were_taken_and_not_saved(
    client: buftree.Client,
    id_table: str,
    read_ahead: Callable,
    monkeypatch: pytest.MonkeyPatch,
    method: str,
    is_spooled: bool,
) -> None:
    if is_spooled:
        monkeypatch.setattr("buftree._owned_batch._MAX_READER_MEMORY_BYTES", 0)
    tables = [_create_batch(0), _INVALID_BATCH, _create_batch(1, 2, 3), _create_batch(4)]
    batches = read_ahead(table.to_reader(1) for table in tables)
    with pytest.raises(buftree.InvalidInputError, match="unknown") as raised:
        _run_loop(client, method, id_table, batches, lambda _: None)
    assert _read_ids(client, id_table) == [0]
    assert pickle.loads(pickle.dumps(raised.value)).acknowledged_count == 1
    client.submit_many(id_table, raised.value.unacknowledged_batches[1:])
    assert _read_ids(client, id_table) == list(range(5))


def test_closed_loop_reports_a_batch_that_cannot_be_saved(
    client: buftree.Client, id_table: str, read_ahead: Callable
) -> None:
    results = client.execute_many(id_table, read_ahead([_LOOKUP, _LOOKUP, _INVALID_BATCH]))
    next(results)
    with pytest.raises(buftree.InvalidInputError) as raised:
        results.close()
    assert raised.value.acknowledged_count == 2
    assert raised.value.unacknowledged_batches == (_INVALID_BATCH,)


def test_closed_loop_reports_a_batch_that_could_not_be_read(
    client: buftree.Client, id_table: str, read_ahead: Callable
) -> None:
    batches = itertools.chain([_LOOKUP, _create_batch(1)], map(_raise_key_error, _IDS))
    results = client.execute_many(id_table, read_ahead(batches))
    next(results)
    with pytest.raises(KeyError, match="injected"):
        results.close()
    assert _read_ids(client, id_table) == [1]


def test_error_after_a_failed_callback_does_not_deny_saved_batches(
    client: buftree.Client, id_table: str, read_ahead: Callable
) -> None:
    batches = read_ahead([_create_batch(0), _create_batch(1), _INVALID_BATCH])
    with pytest.raises(buftree.UnknownOutcomeError, match="injected") as raised:
        client.submit_many(id_table, batches, on_acknowledgement=_raise_key_error)
    assert raised.value.acknowledged_count == 2
    assert _read_ids(client, id_table) == [0, 1]


@pytest.mark.parametrize("resume", [False, True])
def test_session_repeats_the_acknowledgements_that_a_failed_callback_missed(
    client: buftree.Client, id_table: str, read_ahead: Callable, resume: bool
) -> None:
    session = client.open_session(id_table, resume=resume)
    batches = list(map(_create_batch, range(6)))
    with pytest.raises(KeyError, match="injected"):
        session.submit_many(id_table, read_ahead(batches[:5]), on_acknowledgement=_raise_key_error)
    client.submit(id_table, pa.table({"op": ["delete"] * 5, "id": range(5)}))
    assert session.next_counter == 1
    assert len(session.submit_many(id_table, batches[1:])) == 5
    assert _read_ids(client, id_table) == [5]


def test_interrupt_reports_the_batches_in_flight_without_waiting(
    client: buftree.Client, id_table: str, may_upload: threading.Event
) -> None:
    def generate_batches() -> Iterator[buftree.Batch | None]:
        yield from [_create_batch(0), None, _create_batch(1), _create_batch(2)]
        raise KeyboardInterrupt

    session = client.open_session(id_table)
    with pytest.raises(KeyboardInterrupt, match=r"1 batches are saved, .* next 2 is unknown"):
        session.submit_many(id_table, generate_batches())
    may_upload.set()
    session.submit_many(id_table, map(_create_batch, range(session.next_counter, 4)))
    assert _read_ids(client, id_table) == [0, 1, 2, 3]


def test_closed_client_saves_the_batches_of_an_open_loop(
    cluster: LocalCluster, client: buftree.Client, id_table: str, may_upload: threading.Event
) -> None:
    ids = iter(_IDS)
    with buftree.connect(cluster.directory) as other_client:
        results = other_client.execute_many(id_table, map(_create_batch, ids))
        next(results)
        threading.Timer(0.2, may_upload.set).start()
    assert [*_read_ids(client, id_table), *ids] == _IDS
    results.close()


def test_repeated_job_completes_beside_its_unclosed_loop(
    client: buftree.Client, id_table: str
) -> None:
    def start_job() -> Iterator[tuple[int, pa.Table]]:
        batches = [pa.table({"op": ["insert", "range"], "id": [value, None]}) for value in _IDS]
        return client.execute_resumable(
            id_table, batches, session=id_table, is_stored=lambda _: False
        )

    with contextlib.closing(start_job()) as earlier_results:
        next(earlier_results)
        assert [len(result) for _, result in start_job()] == list(range(1, 11))


@pytest.fixture
def disable_garbage_collector() -> Iterator[None]:
    gc.disable()
    yield
    gc.enable()


@pytest.mark.usefixtures("disable_garbage_collector")
@pytest.mark.parametrize("method", ["session", "submit_many", "execute_many", "execute_resumable"])
@pytest.mark.parametrize("fault", ["invalid", "refused", "function", "reader", "iterable"])
def test_failed_call_leaves_no_generator_to_the_garbage_collector(
    cluster: LocalCluster, id_table: str, monkeypatch: pytest.MonkeyPatch, method: str, fault: str
) -> None:
    is_cleaned_up = threading.Event()

    def raise_error(*_: object) -> None:
        raise buftree.RefusedError("injected") if fault == "refused" else OSError("injected")

    def generate_batches() -> Iterator[object]:
        reader = pa.RecordBatchReader.from_batches(_SCHEMA, map(raise_error, _IDS))
        batch = {"function": raise_error, "reader": reader}.get(fault, pa.table({"unknown": [1]}))
        try:
            yield from itertools.repeat(batch)
        finally:
            is_cleaned_up.set()

    def run_job() -> None:
        batches = generate_batches()
        if fault == "iterable":
            batches = map(raise_error, batches)
        if method == "session":
            session.submit_many(id_table, batches)
        elif method == "execute_resumable":
            list(client.execute_resumable(id_table, batches, session=id_table, is_stored=bool))
        else:
            list(getattr(client, method)(id_table, batches))

    with buftree.connect(cluster.directory) as client:
        session = client.open_session(id_table)
        if fault == "refused":
            monkeypatch.setattr("buftree._committer.upload_batch", raise_error)
            monkeypatch.setattr(client._gateways, "retry_timeout", 0)
        with contextlib.suppress(buftree.BuftreeError, OSError):
            run_job()
        assert is_cleaned_up.is_set()


@pytest.mark.parametrize("method", ["execute_many", "execute_resumable"])
def test_wrong_arguments_raise_before_the_first_iteration(
    client: buftree.Client, method: str
) -> None:
    with pytest.raises(TypeError, match="batches"):
        getattr(client, method)("table")
    with pytest.raises(TypeError, match="unknown_option"):
        getattr(client, method)("table", [], unknown_option=1)


@pytest.mark.usefixtures("disable_garbage_collector")
def test_loop_that_is_collected_on_its_upload_thread_saves_its_batches(
    client: buftree.Client, id_table: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    is_taken, is_garbage = threading.Event(), threading.Event()

    def collect_and_upload(gateway: object, command: dict, *arguments: object) -> dict:
        assert (is_garbage if command["counter"] else is_taken).wait(TIMEOUT_SECONDS)
        gc.collect()
        return upload_batch(gateway, command, *arguments)

    def generate_batches() -> Iterator[buftree.Batch]:
        yield from map(_create_batch, range(2))
        is_taken.set()

    monkeypatch.setattr("buftree._committer.upload_batch", collect_and_upload)
    cycle = [client.execute_many(id_table, generate_batches())]
    cycle.append(cycle)
    next(cycle[0])
    del cycle
    is_garbage.set()
    wait_until(lambda: _read_ids(client, id_table) == [0, 1], threading.enumerate)


@with_each_method
def test_none_in_a_list_is_no_batch(client: buftree.Client, id_table: str, method: str) -> None:
    with pytest.raises(TypeError, match="not None"):
        _run_loop(client, method, id_table, [_create_batch(0), None, _create_batch(1)], bool)
    assert _read_ids(client, id_table) == [0]


@pytest.mark.parametrize("interrupt", [KeyboardInterrupt, SystemExit])
def test_interrupted_source_delivers_the_acknowledgements_that_have_arrived(
    client: buftree.Client,
    id_table: str,
    read_ahead: Callable,
    monkeypatch: pytest.MonkeyPatch,
    interrupt: type[BaseException],
) -> None:
    arrived, delivered = [], []
    acknowledge_first_batch = BatchQueue.acknowledge_first_batch

    def record_arrival(queue: BatchQueue, acknowledgement: buftree.Acknowledgement) -> None:
        acknowledge_first_batch(queue, acknowledgement)
        arrived.append(acknowledgement)

    def generate_batches() -> Iterator[buftree.Batch]:
        yield from read_ahead(map(_create_batch, range(3)))
        wait_until(lambda: len(arrived) == 3, arrived.copy)
        raise interrupt

    monkeypatch.setattr(BatchQueue, "acknowledge_first_batch", record_arrival)
    with pytest.raises(interrupt):
        client.submit_many(id_table, generate_batches(), on_acknowledgement=delivered.append)
    assert delivered == arrived


@with_each_method
def test_calling_thread_takes_no_lock_that_an_interrupt_would_leak(
    client: buftree.Client, id_table: str, method: str
) -> None:
    """Condition.__enter__ is Python code, which a signal can interrupt once it has the lock."""
    callers = set()

    def record_caller(frame, *_: object) -> None:
        if frame.f_code is threading.Condition.__enter__.__code__:
            callers.add(frame.f_back.f_code.co_qualname)

    sys.setprofile(record_caller)
    try:
        _run_loop(client, method, id_table, [_LOOKUP] * 20, bool)
    finally:
        sys.setprofile(None)
    # Thread.start waits for an event of its own.
    assert callers <= {"Event.wait"}
