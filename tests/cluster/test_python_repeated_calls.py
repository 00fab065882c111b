"""Calls that are repeated while the readers, functions or iterable of a cancelled one still run."""

import contextlib
import gc
import itertools
import threading
import time
from collections.abc import Callable, Iterable, Iterator

import pyarrow as pa
import pytest
from local_cluster import TIMEOUT_SECONDS, LocalCluster

import buftree
from buftree._batch_queue import BatchQueue

_SCHEMA = pa.schema({"id": pa.int64()})
_LOOKUP = pa.table({"op": ["lookup"], "id": [0]})
_IDS = list(range(10))
# A fault of the client shows within it. A correct client passes with any value.
_FETCH_DELAY_SECONDS = 0.5


class _Cursor:
    """All its readers fetch from the latest query. The first fetch waits for the second query."""

    def __init__(
        self, delay_seconds: float = _FETCH_DELAY_SECONDS, first_ids: Iterable[int] = _IDS
    ) -> None:
        self.is_fetching = threading.Event()
        self.may_fetch = threading.Event()
        self._has_fetched = threading.Event()
        self._delay_seconds = delay_seconds
        self._ids = iter(first_ids)

    def run_query(self) -> pa.RecordBatchReader:
        if self.is_fetching.is_set():
            self._ids = iter(_IDS)
            self.may_fetch.set()
            assert self._has_fetched.wait(TIMEOUT_SECONDS)
        return pa.RecordBatchReader.from_batches(_SCHEMA, self._fetch_rows())

    def _fetch_rows(self) -> Iterator[pa.RecordBatch]:
        if not self.is_fetching.is_set():
            self.is_fetching.set()
            self.may_fetch.wait(self._delay_seconds)
        while (value := next(self._ids, None)) is not None:
            self._has_fetched.set()
            yield pa.record_batch([[value]], schema=_SCHEMA)


@pytest.fixture(autouse=True)
def extend_cancellation_timeout(monkeypatch: pytest.MonkeyPatch) -> None:
    for module in ("_committer", "_pipeline"):
        monkeypatch.setattr(f"buftree.{module}.CANCELLATION_TIMEOUT_SECONDS", TIMEOUT_SECONDS)


@pytest.fixture
def id_table(client: buftree.Client, table: str) -> str:
    client.create_table(table, _SCHEMA, ["id"])
    return table


def _read_ids(client: buftree.Client, table: str) -> list[int]:
    return client.execute(table, pa.table({"op": ["range"]}))["id"].to_pylist()


def _close_during_fetch(client: buftree.Client, table: str, cursor: _Cursor) -> None:
    with contextlib.closing(client.execute_many(table, [_LOOKUP, cursor.run_query])) as results:
        next(results)
        assert cursor.is_fetching.wait(TIMEOUT_SECONDS)


def test_closed_pipeline_waits_for_its_reader(client: buftree.Client, id_table: str) -> None:
    cursor = _Cursor()
    _close_during_fetch(client, id_table, cursor)
    client.submit(id_table, cursor.run_query())
    assert _read_ids(client, id_table) == _IDS


def test_cancelled_function_that_outlasts_its_call_delays_the_next(
    cluster: LocalCluster, client: buftree.Client, id_table: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("buftree._committer.CANCELLATION_TIMEOUT_SECONDS", 0)
    cursor = _Cursor(TIMEOUT_SECONDS)
    _close_during_fetch(client, id_table, cursor)
    with (
        buftree.connect(cluster.directory, retry_timeout=0) as other_client,
        pytest.raises(buftree.RefusedError, match="still running"),
    ):
        other_client.submit(id_table, lambda: cursor.run_query())
    assert _read_ids(client, id_table) == []
    threading.Timer(_FETCH_DELAY_SECONDS, cursor.may_fetch.set).start()
    client.submit(id_table, cursor.run_query)
    assert _read_ids(client, id_table) == _IDS


def test_function_waits_for_the_open_pipeline_of_its_session(
    cluster: LocalCluster, client: buftree.Client, id_table: str
) -> None:
    cursor = _Cursor(TIMEOUT_SECONDS)
    batches = [_LOOKUP, cursor.run_query]
    results = client.execute_resumable(
        id_table, batches, session=id_table, is_stored=lambda _: False
    )
    with contextlib.closing(results), buftree.connect(cluster.directory, retry_timeout=0) as other:
        next(results)
        assert cursor.is_fetching.wait(TIMEOUT_SECONDS)
        with pytest.raises(buftree.RefusedError, match="still running"):
            other.open_session(id_table).submit_many(id_table, batches)
        cursor.may_fetch.set()


def test_function_does_not_wait_for_a_session_of_another_cluster(
    private_cluster: LocalCluster, client: buftree.Client, id_table: str
) -> None:
    private_cluster.start(2)
    cursor = _Cursor(TIMEOUT_SECONDS)
    results = client.execute_resumable(
        id_table, [_LOOKUP, cursor.run_query], session=id_table, is_stored=lambda _: False
    )
    with contextlib.closing(results), buftree.connect(private_cluster.directory) as other:
        next(results)
        assert cursor.is_fetching.wait(TIMEOUT_SECONDS)
        try:
            other.create_table(id_table, _SCHEMA, ["id"])
            other.open_session(id_table).submit(id_table, lambda: pa.table({"id": _IDS}))
        finally:
            cursor.may_fetch.set()
        assert _read_ids(other, id_table) == _IDS


def test_repeated_job_stops_its_open_pipeline(client: buftree.Client, id_table: str) -> None:
    def start_job() -> Iterator[tuple[int, pa.Table]]:
        return client.execute_resumable(
            id_table,
            [_LOOKUP, cursor.run_query, _LOOKUP],
            session=id_table,
            is_stored=lambda _: False,
        )

    cursor = _Cursor(first_ids=itertools.repeat(0))
    results = start_job()
    next(results)
    assert cursor.is_fetching.wait(TIMEOUT_SECONDS)
    assert len(list(start_job())) == 2
    assert _read_ids(client, id_table) == _IDS
    with pytest.raises(buftree.UnknownOutcomeError, match="taken over"):
        next(results)


def test_interrupted_call_waits_for_its_reader(
    client: buftree.Client, id_table: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    def interrupt_wait(queue: BatchQueue, is_ready: Callable[[], bool]) -> None:
        if not is_ready():
            assert cursor.is_fetching.wait(TIMEOUT_SECONDS)
            raise KeyboardInterrupt

    cursor = _Cursor()
    session = client.open_session(id_table)
    with monkeypatch.context() as patch:
        patch.setattr(BatchQueue, "wait_until", interrupt_wait)
        with pytest.raises(KeyboardInterrupt):
            session.submit(id_table, cursor.run_query())
    session.submit(id_table, cursor.run_query())
    assert _read_ids(client, id_table) == _IDS


def test_closed_pipeline_waits_for_an_iterable_of_functions(
    client: buftree.Client, id_table: str
) -> None:
    is_resumed, has_queried = threading.Event(), threading.Event()

    def generate_functions() -> Iterator[Callable[[], pa.Table]]:
        yield lambda: _LOOKUP
        is_resumed.set()
        time.sleep(_FETCH_DELAY_SECONDS)
        has_queried.set()

    with contextlib.closing(client.execute_many(id_table, generate_functions())) as results:
        next(results)
        assert is_resumed.wait(TIMEOUT_SECONDS)
    assert has_queried.is_set()


def test_cancelled_reader_is_cleaned_up_before_its_call_ends(
    client: buftree.Client, id_table: str
) -> None:
    is_reading, is_cleaned_up = threading.Event(), threading.Event()

    def generate_rows() -> Iterator[pa.RecordBatch]:
        try:
            is_reading.set()
            while True:
                yield pa.record_batch([[1]], schema=_SCHEMA)
        finally:
            is_cleaned_up.set()

    batches = [_LOOKUP, lambda: pa.RecordBatchReader.from_batches(_SCHEMA, generate_rows())]
    with contextlib.closing(client.execute_many(id_table, batches)) as results:
        next(results)
        assert is_reading.wait(TIMEOUT_SECONDS)
    assert is_cleaned_up.is_set()


@pytest.mark.parametrize("is_closed", [False, True])
@pytest.mark.parametrize("first_batch", [_LOOKUP, lambda: _LOOKUP], ids=["table", "function"])
def test_repeated_job_starts_after_the_earlier_iterable(
    client: buftree.Client, id_table: str, first_batch: object, is_closed: bool
) -> None:
    is_resumed, is_repeated = threading.Event(), threading.Event()
    events = []

    def generate_batches() -> Iterator[object]:
        events.append("start")
        if is_resumed.is_set():
            is_repeated.set()
        yield first_batch
        is_resumed.set()
        is_repeated.wait(_FETCH_DELAY_SECONDS)
        events.append("query")

    def start_job() -> Iterator[tuple[int, pa.Table]]:
        return client.execute_resumable(
            id_table,
            generate_batches(),
            session=id_table,
            is_stored=lambda _: False,
            max_in_flight=1,
        )

    with contextlib.closing(start_job()) as results:
        next(results)
        assert is_resumed.wait(TIMEOUT_SECONDS)
        if is_closed:
            results.close()
        assert len(list(start_job())) == 1
    assert events == ["start", "query", "start", "query"]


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
        assert is_cleaned_up.wait(TIMEOUT_SECONDS)


@pytest.mark.parametrize("method", ["execute_many", "execute_resumable"])
def test_wrong_arguments_raise_before_the_first_iteration(
    client: buftree.Client, method: str
) -> None:
    with pytest.raises(TypeError, match="batches"):
        getattr(client, method)("table")
    with pytest.raises(TypeError, match="unknown_option"):
        getattr(client, method)("table", [], unknown_option=1)
