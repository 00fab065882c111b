"""Iterators and exports of the Python client that outlive it leave no pin."""

import queue
import subprocess
import sys
import threading
from unittest import mock

import pyarrow as pa
import pytest
from local_cluster import REPOSITORY, TIMEOUT_SECONDS, LocalCluster

import buftree
from buftree._gateways import Gateway

_ROWS = pa.table({"id": [1]})

_UNFINISHED_PROGRAM = """
import sys, threading
import pyarrow as pa
import buftree

cluster, table, ending = sys.argv[1:]
is_taken, has_result = threading.Event(), threading.Event()

def generate_batches():
    yield from [pa.table({"op": ["lookup"], "id": [1]})] * 3
    is_taken.set()

def upload_once_taken(*arguments):
    is_taken.wait()
    return buftree._upload.upload_batch(*arguments)

def read_first_result():
    next(results)
    has_result.set()
    threading.Event().wait()

buftree._committer.upload_batch = upload_once_taken
client = buftree.connect(cluster)
results = client.execute_many(table, generate_batches())
if ending == "daemon_thread":
    threading.Thread(target=read_first_result, daemon=True).start()
    has_result.wait()
else:
    next(results)
if ending == "closed_client":
    client.close()
"""

_OPEN_STREAM_PROGRAM = """
import atexit, sys, threading
import buftree

stream = buftree.connect(sys.argv[1]).open_result_stream(sys.argv[2])
atexit._run_exitfuncs()
print(threading.enumerate())
"""

_INTERRUPTED_UPLOAD_PROGRAM = """
import atexit, sys, threading, time
import pyarrow as pa
import buftree

is_uploading, is_exiting, has_returned = (threading.Event() for _ in range(3))

def upload_slowly(*arguments):
    is_uploading.set()
    is_exiting.wait()
    time.sleep(0.5)
    has_returned.set()

def generate_batches():
    yield pa.table({"id": [1]})
    is_uploading.wait()
    raise KeyboardInterrupt

buftree._committer.upload_batch = upload_slowly
buftree._exit._CALL_TIMEOUT_SECONDS = 3600
try:
    buftree.connect(sys.argv[1]).submit_many(sys.argv[2], generate_batches())
except KeyboardInterrupt:
    is_exiting.set()
    atexit._run_exitfuncs()
    print(has_returned.is_set())
"""

_EARLY_EXIT_HANDLER_PROGRAM = """
import atexit, sys, threading
is_exiting = threading.Event()

@atexit.register
def finish_pipeline():
    is_exiting.set()
    print(len(list(results)))

import pyarrow as pa
import buftree

def generate_batches():
    batch = pa.table({"op": ["lookup"], "id": [1]})
    yield batch
    yield None
    is_exiting.wait()
    yield from [batch] * 2

results = buftree.connect(sys.argv[1]).execute_many(sys.argv[2], generate_batches())
next(results)
"""

# The long timeout keeps the pools from becoming idle on a slow machine.
_ENDLESS_PIPELINE_PROGRAM = """
import collections, itertools, sys, threading
import pyarrow as pa
import buftree

buftree._threads._IDLE_TIMEOUT_SECONDS = 3600
batches = itertools.repeat(pa.table({"op": ["lookup"], "id": [1]}))
results = buftree.connect(sys.argv[1]).execute_many(sys.argv[2], batches, max_pending_results=8)
next(results)
threading.Thread(target=collections.deque, args=[results, 0], daemon=True).start()
"""

# A confirmation that never returns keeps a pool as busy as an endless source does.
_BUSY_DAEMON_PROGRAM = """
import sys, threading
import pyarrow as pa
import buftree

is_confirming = threading.Event()

def block_confirmation(*arguments):
    is_confirming.set()
    threading.Event().wait()

buftree._gateways.GatewayPool.confirm_returned_results = block_confirmation
batch = pa.table({"op": ["lookup"], "id": [1]})
results = buftree.connect(sys.argv[1]).execute_many(sys.argv[2], [batch])
threading.Thread(target=list, args=[results], daemon=True).start()
is_confirming.wait()
"""

_LATE_CALL_PROGRAM = """
import atexit, sys, threading
import buftree

client = buftree.connect(sys.argv[1])
atexit._run_exitfuncs()
thread = threading.Thread(target=lambda: print(client.list_tables()), daemon=True)
thread.start()
thread.join(5)
"""

_SUBSCRIBER_PROGRAM = """
import itertools, sys, threading
import pyarrow as pa
import buftree

buftree._threads._IDLE_TIMEOUT_SECONDS = 3600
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

_BUSY_THREADS_PROGRAM = """
import sys, threading
import pyarrow as pa
import buftree

client, table = buftree.connect(sys.argv[1]), sys.argv[2]
batch = pa.table({"op": ["lookup"], "id": [1]})

def repeat_call(call, has_returned):
    while True:
        call()
        has_returned.set()

def read_export():
    with client.open_export(table) as export:
        export.open_reader().read_all()

for call in [
    *[read_export] * 4,
    lambda: list(client.execute_many(table, [batch] * 20)),
    lambda: client.execute(table, batch),
    lambda: client.describe_table(table),
]:
    has_returned = threading.Event()
    threading.Thread(target=repeat_call, args=[call, has_returned], daemon=True).start()
    has_returned.wait()
"""

# A thread of Arrow's pool, which Arrow joins at exit, calls the client after the exit handlers.
_ARROW_THREAD_PROGRAM = """
import atexit, os, sys
import pyarrow.dataset as ds
import buftree

reader = buftree.connect(sys.argv[1]).open_export(sys.argv[2]).open_reader()
atexit._run_exitfuncs()
try:
    list(ds.Scanner.from_batches(reader).to_batches())
except buftree.BuftreeError as error:
    print(error, flush=True)
# Arrow can abort if its thread releases any Python reader during finalization.
os._exit(0)
"""

_UNCLOSED_PIPELINE_PROGRAM = """
import atexit, sys, threading
import pyarrow as pa
import buftree

is_exiting = threading.Event()
atexit.register(is_exiting.set)

def upload_at_exit(*arguments):
    is_exiting.wait()
    return buftree._upload.upload_batch(*arguments)

buftree._committer.upload_batch = upload_at_exit
buftree._owned_batch._MAX_READER_MEMORY_BYTES = 0
client = buftree.connect(sys.argv[1])
for value in (1, "not a number", 2):
    client.open_pipeline(sys.argv[2]).submit(pa.table({"id": [value]}).to_reader())
"""


def _run_program(program: str, *arguments: object) -> str:
    return subprocess.check_output(
        [sys.executable, "-c", program, *map(str, arguments)],
        cwd=REPOSITORY / "python",
        timeout=TIMEOUT_SECONDS,
        stderr=subprocess.STDOUT,
        text=True,
    )


def _list_pins(client: buftree.Client, table: str) -> list[dict]:
    return [pin for pin in client.list_pins() if pin["table"] == table]


def test_pipeline_that_outlives_its_client_discards_its_results(
    secure_cluster: LocalCluster, table: str
) -> None:
    with buftree.connect(secure_cluster.directory) as client:
        client.create_table(table, _ROWS.schema, ["id"])
        results = client.execute_many(table, [pa.table({"op": ["lookup"], "id": [1]})] * 5)
        next(results)
    results.close()
    with buftree.connect(secure_cluster.directory) as client:
        assert _list_pins(client, table) == []


def test_export_that_outlives_its_client_ends_its_pin(
    cluster: LocalCluster, client: buftree.Client, table: str
) -> None:
    client.create_table(table, _ROWS.schema, ["id"])
    with buftree.connect(cluster.directory) as closed_client:
        export = closed_client.open_export(table)
    export.close()
    assert _list_pins(client, table) == []


@pytest.mark.parametrize("ending", ["open_client", "closed_client", "daemon_thread"])
def test_pipeline_that_is_unfinished_at_exit_discards_its_results(
    cluster: LocalCluster, client: buftree.Client, table: str, ending: str
) -> None:
    client.create_table(table, _ROWS.schema, ["id"])
    _run_program(_UNFINISHED_PROGRAM, cluster.directory, table, ending)
    assert _list_pins(client, table) == []


def test_result_stream_ends_before_the_interpreter(
    cluster: LocalCluster, client: buftree.Client, table: str
) -> None:
    client.create_table(table, _ROWS.schema, ["id"])
    output = _run_program(_OPEN_STREAM_PROGRAM, cluster.directory, table)
    assert "MainThread" in output
    assert "buftree-results" not in output


def test_interrupted_upload_ends_before_the_interpreter(
    cluster: LocalCluster, client: buftree.Client, table: str
) -> None:
    client.create_table(table, _ROWS.schema, ["id"])
    assert _run_program(_INTERRUPTED_UPLOAD_PROGRAM, cluster.directory, table) == "True\n"


def test_thread_that_a_result_callback_starts_is_no_daemon(
    client: buftree.Client, table: str
) -> None:
    client.create_table(table, _ROWS.schema, ["id"])
    new_threads = queue.SimpleQueue()
    sequence = client.submit(table, pa.table({"op": ["lookup"], "id": [1]})).sequence
    with client.open_result_stream(table) as stream:
        # The lock keeps the future incomplete, so that the stream's thread runs the callback.
        with stream._changed:
            stream.subscribe(sequence).add_done_callback(
                lambda _: new_threads.put(threading.Thread())
            )
        assert not new_threads.get(timeout=TIMEOUT_SECONDS).daemon
    client.confirm_results([sequence])


def test_busy_daemon_thread_does_not_prevent_exit(
    cluster: LocalCluster, client: buftree.Client, table: str
) -> None:
    client.create_table(table, _ROWS.schema, ["id"])
    _run_program(_BUSY_DAEMON_PROGRAM, cluster.directory, table)
    assert _list_pins(client, table) == []


def test_endless_pipeline_that_moves_to_a_daemon_thread_does_not_prevent_exit(
    cluster: LocalCluster, client: buftree.Client, table: str
) -> None:
    client.create_table(table, _ROWS.schema, ["id"])
    _run_program(_ENDLESS_PIPELINE_PROGRAM, cluster.directory, table)
    assert _list_pins(client, table) == []


def test_exit_handler_from_before_the_import_can_finish_a_pipeline(
    cluster: LocalCluster, client: buftree.Client, table: str
) -> None:
    client.create_table(table, _ROWS.schema, ["id"])
    assert _run_program(_EARLY_EXIT_HANDLER_PROGRAM, cluster.directory, table) == "2\n"


def test_daemon_thread_starts_no_call_after_the_exit_handlers(cluster: LocalCluster) -> None:
    assert _run_program(_LATE_CALL_PROGRAM, cluster.directory) == ""


@pytest.mark.parametrize(
    "program", [_SUBSCRIBER_PROGRAM, _BUSY_THREADS_PROGRAM], ids=["subscriptions", "calls"]
)
def test_process_exits_silently_while_daemon_threads_use_the_client(
    cluster: LocalCluster, client: buftree.Client, table: str, program: str
) -> None:
    client.create_table(table, _ROWS.schema, ["id"])
    assert _run_program(program, cluster.directory, table) == ""
    client.release_pins(table=table)


def test_thread_of_arrow_gets_an_error_at_exit(
    cluster: LocalCluster, client: buftree.Client, table: str
) -> None:
    client.create_table(table, _ROWS.schema, ["id"])
    assert "Python is exiting" in _run_program(_ARROW_THREAD_PROGRAM, cluster.directory, table)


def test_unclosed_pipelines_save_or_report_their_batches_at_exit(
    cluster: LocalCluster, client: buftree.Client, table: str
) -> None:
    client.create_table(table, _ROWS.schema, ["id"])
    assert "not a number" in _run_program(_UNCLOSED_PIPELINE_PROGRAM, cluster.directory, table)
    assert client.execute(table, pa.table({"op": ["range"]}))["id"].to_pylist() == [1, 2]


def _interrupt_action_once(monkeypatch: pytest.MonkeyPatch, action: str) -> None:
    call_action = Gateway.call_action

    def call_or_interrupt(gateway: Gateway, name: str, body: dict) -> dict:
        if name != action:
            return call_action(gateway, name, body)
        monkeypatch.setattr(Gateway, "call_action", call_action)
        raise KeyboardInterrupt

    monkeypatch.setattr(Gateway, "call_action", call_or_interrupt)


@pytest.mark.parametrize("action", ["close_session", "confirm"])
def test_execute_that_is_interrupted_in_an_action_discards_its_result(
    client: buftree.Client, table: str, monkeypatch: pytest.MonkeyPatch, action: str
) -> None:
    client.create_table(table, _ROWS.schema, ["id"])
    _interrupt_action_once(monkeypatch, action)
    with pytest.raises(KeyboardInterrupt):
        client.execute(table, pa.table({"op": ["lookup"], "id": [1]}))
    assert _list_pins(client, table) == []


def test_sort_that_is_interrupted_in_drop_table_drops_it(
    client: buftree.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    create_table = mock.Mock(wraps=client.create_table)
    monkeypatch.setattr(client, "create_table", create_table)
    _interrupt_action_once(monkeypatch, "drop_table")
    with pytest.raises(KeyboardInterrupt):
        client.sort(_ROWS, ["id"])
    assert create_table.call_args.args[0] not in [info.name for info in client.list_tables()]


def test_interrupted_execute_discards_its_result(
    client: buftree.Client, table: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    def raise_interrupt(*arguments: object) -> None:
        raise KeyboardInterrupt

    client.create_table(table, _ROWS.schema, ["id"])
    monkeypatch.setattr("buftree._results.read_results", raise_interrupt)
    with pytest.raises(KeyboardInterrupt):
        client.execute(table, pa.table({"op": ["lookup"], "id": [1]}))
    assert _list_pins(client, table) == []


def test_sort_that_is_interrupted_in_create_table_drops_it(
    client: buftree.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    def create_and_interrupt(*arguments: object) -> None:
        buftree.Client.create_table(client, *arguments)
        raise KeyboardInterrupt(arguments[0])

    monkeypatch.setattr(client, "create_table", create_and_interrupt)
    with pytest.raises(KeyboardInterrupt) as interrupt:
        client.sort(_ROWS, ["id"])
    assert str(interrupt.value) not in [info.name for info in client.list_tables()]
