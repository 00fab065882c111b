"""Open bugs of the clients."""

import queue
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from pathlib import Path

import duckdb
import pyarrow as pa
import pytest
from csv_round_trip import sort_through_csv
from local_cluster import REPOSITORY, TIMEOUT_SECONDS, LocalCluster, run_buftree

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


@pytest.mark.xfail(
    reason="a row of only nulls in a CSV part with only string columns is skipped when it is read",
    raises=AssertionError,
    strict=True,
)
def test_row_of_only_null_strings_is_read_back_from_csv(tmp_path: Path) -> None:
    assert sort_through_csv(tmp_path, pa.table({"id": ["a", None]})).num_rows == 2


@pytest.mark.xfail(
    reason="a batch function that waits for its iterable to be resumed deadlocks, unlike in 0.3.1",
    raises=AssertionError,
    strict=True,
)
def test_batch_function_may_wait_for_its_iterable(client: buftree.Client, table: str) -> None:
    client.create_table(table, _ROWS.schema, ["id"])
    is_resumed = threading.Event()

    def wait_for_rows() -> pa.Table:
        assert is_resumed.wait(1)
        return _ROWS

    def generate_functions() -> Iterator[Callable[[], pa.Table]]:
        yield wait_for_rows
        is_resumed.set()

    client.submit_many(table, generate_functions())


@pytest.mark.xfail(
    reason="on_acknowledgement of a pipelined table runs while the iterable's next reader is open",
    raises=AssertionError,
    strict=True,
)
def test_callback_of_a_table_does_not_truncate_the_next_reader(
    client: buftree.Client, table: str
) -> None:
    client.create_table(table, _ROWS.schema, ["id"])
    connection = duckdb.connect()
    is_open, has_queried = threading.Event(), threading.Event()

    def generate_batches() -> Iterator[object]:
        yield _ROWS
        reader = connection.execute("FROM range(1000000) ids(id)").to_arrow_reader()
        is_open.set()
        has_queried.wait(30)
        yield reader

    def run_query(_: object) -> None:
        is_open.wait(30)
        connection.execute("SELECT 1")
        has_queried.set()

    saved = client.submit_many(table, generate_batches(), on_acknowledgement=run_query)
    assert saved[1].operation_count == 1_000_000


@pytest.mark.xfail(
    reason="Arrow cannot decode the deltas that DuckDB writes for widely spread 32-bit integers",
    raises=AssertionError,
    strict=True,
)
def test_32_bit_deltas_of_duckdb_are_read(tmp_path: Path) -> None:
    query = "SELECT id, (hash(id) >> 32)::UINTEGER AS address FROM range(5000) ids(id)"
    duckdb.connect().execute(f"COPY ({query}) TO '{tmp_path}/in.parquet' (PARQUET_VERSION V2)")
    run_buftree("sort", tmp_path / "in.parquet", "--key", "id", "--output", tmp_path / "sorted")


_LATE_CALL_PROGRAM = """
import atexit, sys, threading
import buftree

client = buftree.connect(sys.argv[1])
atexit._run_exitfuncs()
thread = threading.Thread(target=lambda: print(client.list_tables()), daemon=True)
thread.start()
thread.join(5)
"""


@pytest.mark.xfail(
    reason="a daemon thread can start a call after the exit handlers, in which pyarrow may abort",
    raises=AssertionError,
)
def test_daemon_thread_starts_no_call_after_the_exit_handlers(cluster: LocalCluster) -> None:
    process = subprocess.run(
        [sys.executable, "-c", _LATE_CALL_PROGRAM, cluster.directory],
        cwd=REPOSITORY / "python",
        capture_output=True,
        check=True,
        timeout=TIMEOUT_SECONDS,
    )
    assert not process.stdout


# With the default idle timeout, a gap of 0.1 s between two results lets the process exit.
_SUBSCRIBER_PROGRAM = """
import itertools, sys, threading
import pyarrow as pa
import buftree

buftree._threads._BOUNDED_IDLE_TIMEOUT_SECONDS = 3
client, table = buftree.connect(sys.argv[1]), sys.argv[2]
stream = client.open_result_stream(table)
has_results = threading.Semaphore(0)

def subscribe(saved):
    stream.subscribe(saved.sequence).add_done_callback(lambda _: has_results.release())

def submit_lookups():
    lookups = itertools.repeat(pa.table({"op": ["lookup"], "id": [1]}))
    client.submit_many(table, lookups, on_acknowledgement=subscribe)

threading.Thread(target=submit_lookups, daemon=True).start()
for _ in range(50):
    has_results.acquire()
"""


@pytest.mark.xfail(
    reason="a daemon thread that keeps subscribing to the main thread's stream prevents the exit",
    raises=subprocess.TimeoutExpired,
)
def test_daemon_subscriber_does_not_prevent_the_exit(private_cluster: LocalCluster) -> None:
    private_cluster.start(2)
    with buftree.connect(private_cluster.directory) as client:
        client.create_table("records", _ROWS.schema, ["id"])
    process = subprocess.run(
        [sys.executable, "-c", _SUBSCRIBER_PROGRAM, private_cluster.directory, "records"],
        cwd=REPOSITORY / "python",
        capture_output=True,
        check=False,
        timeout=15,
    )
    # The abort at exit has the test above.
    assert process.returncode <= 0
