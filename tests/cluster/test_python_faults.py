"""The Python client against a scripted gateway, for cases that a cluster cannot be made to show."""

import json
import time
import types
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pyarrow as pa
import pytest
from local_cluster import TIMEOUT_SECONDS, wait_until
from model import convert_to_rows
from pyarrow import flight

import buftree

_SCHEMA = pa.schema({"name": pa.string()})
_RESULT_SCHEMA = pa.schema(
    {"sequence": pa.uint64(), "op_index": pa.uint64(), "limit": pa.uint64(), "name": pa.string()}
)
_BATCH = pa.table({"name": ["a"]})

_Message = tuple[pa.RecordBatch, dict[str, Any]]


class ScriptedGateway(flight.FlightServerBase):
    """Serves one session. Each call takes the next element of its script."""

    def __init__(self) -> None:
        super().__init__("grpc://127.0.0.1:0")
        # The class of the error to report, and whether the batch is saved nevertheless.
        self.put_errors: list[tuple[str, bool]] = []
        self.put_commands: list[dict[str, Any]] = []
        self.put_rows: list[list[dict[str, Any]]] = []
        self.saved_count = 0
        # Every stream but the last ends with an error.
        self.streams: list[list[_Message]] = []
        self.tickets: list[dict[str, Any]] = []
        self.action_errors: list[str] = []
        self.confirm_errors: list[str] = []
        self.action_types: list[str] = []
        self.has_queries = False
        # If set, the class of the error that every DoGet call reports.
        self.get_error = ""
        self._attempt = 0

    def do_action(self, context: object, action: flight.Action) -> list[bytes]:
        self.action_types.append(action.type)
        errors = self.confirm_errors if action.type == "confirm" else self.action_errors
        if errors:
            raise flight.FlightServerError(f"{errors.pop(0)}: scripted error")
        self._attempt += action.type == "open_session"
        schema = {"columns": [{"name": "name", "type": "string"}], "key": ["name"]}
        replies = {
            "open_session": {"attempt": self._attempt, "next_counter": self.saved_count},
            "get_revision": {"revision": 1},
            "describe_table": {"table": "names", "table_id": "1", "schema": schema},
        }
        return [json.dumps(replies.get(action.type, {})).encode()]

    def do_put(self, context: object, descriptor: Any, reader: Any, writer: Any) -> None:
        command = json.loads(descriptor.command)
        self.put_commands.append(command)
        self.put_rows.append(
            [row for chunk in reader if chunk.data for row in chunk.data.to_pylist()]
        )
        error_class, is_saved = self.put_errors.pop(0) if self.put_errors else ("", True)
        self.saved_count = max(self.saved_count, command["counter"] + is_saved)
        if error_class:
            raise flight.FlightServerError(f"{error_class}: scripted error")
        reply = {
            "sequence": 10 + command["counter"],
            "operations": 1,
            "has_queries": self.has_queries,
        }
        writer.write(pa.py_buffer(json.dumps(reply).encode()))

    def get_flight_info(self, context: object, descriptor: Any) -> flight.FlightInfo:
        endpoints = [flight.FlightEndpoint(b'{"from": "a"}', [], app_metadata='{"stored_bytes":1}')]
        metadata = b'{"export": "1", "sequence": 5, "table_id": "1", "lineage": "1"}'
        return flight.FlightInfo(_SCHEMA, descriptor, endpoints, app_metadata=metadata)

    def do_get(self, context: object, ticket: flight.Ticket) -> flight.GeneratorStream:
        error_class = self.get_error
        self.tickets.append(json.loads(ticket.ticket))
        if error_class:
            raise flight.FlightServerError(f"{error_class}: scripted error")
        messages = self.streams.pop(0)

        def generate_messages() -> Iterator[tuple[pa.RecordBatch, bytes]]:
            for record_batch, metadata in messages:
                yield record_batch, json.dumps(metadata).encode()
            if self.streams:
                raise flight.FlightUnavailableError("scripted disconnection")

        return flight.GeneratorStream(messages[0][0].schema, generate_messages())


def _create_result_message(*rows: tuple[object, ...], **metadata: list[int]) -> _Message:
    records = [dict(zip(_RESULT_SCHEMA.names, row, strict=True)) for row in rows]
    return pa.RecordBatch.from_pylist(records, _RESULT_SCHEMA), metadata


def _create_export_message(name: str, next_name: str) -> _Message:
    return pa.record_batch({"name": [name]}), {"from": next_name}


@pytest.fixture
def gateway() -> Iterator[ScriptedGateway]:
    with ScriptedGateway() as gateway:
        yield gateway


@pytest.fixture
def client(gateway: ScriptedGateway) -> Iterator[buftree.Client]:
    """Retries once."""
    with buftree.connect(f"127.0.0.1:{gateway.port}", retry_timeout=0) as client:
        yield client


def test_lost_acknowledgement_repeats_the_counter_in_a_new_attempt(
    gateway: ScriptedGateway, client: buftree.Client
) -> None:
    gateway.put_errors = [("unknown", True)]
    acknowledgements = client.submit_many("names", [_BATCH, _BATCH], max_in_flight=1)
    assert [acknowledgement.sequence for acknowledgement in acknowledgements] == [10, 11]
    assert [
        (command["attempt"], command["counter"], command["forget_below"])
        for command in gateway.put_commands
    ] == [(1, 0, 0), (2, 0, 0), (2, 1, 1)]


@pytest.mark.parametrize(
    ("put_errors", "expected_class"),
    [
        ([("invalid", False)], buftree.InvalidInputError),
        ([("refused", False)] * 2, buftree.RefusedError),
        ([("unknown", False), ("failed", False)], buftree.RefusedError),
        ([("unknown", True), ("refused", False)], buftree.UnknownOutcomeError),
    ],
)
def test_error_class_states_the_outcome(
    gateway: ScriptedGateway,
    client: buftree.Client,
    put_errors: list[tuple[str, bool]],
    expected_class: type[Exception],
) -> None:
    gateway.put_errors = list(put_errors)
    with pytest.raises(expected_class, match=r"scripted error$"):
        client.submit("names", _BATCH)
    assert len(gateway.put_commands) == len(put_errors)


def test_refusal_after_an_unknown_outcome_is_an_unknown_outcome(
    gateway: ScriptedGateway, client: buftree.Client
) -> None:
    gateway.action_errors = ["unknown", "refused"]
    with pytest.raises(buftree.UnknownOutcomeError):
        client.create_table("names", _SCHEMA, ["name"])


@pytest.mark.parametrize("is_saved", [False, True])
@pytest.mark.parametrize("form", ["function", "reader", "spooled_reader"])
def test_batch_is_read_once_and_sent_again_whole(
    gateway: ScriptedGateway,
    client: buftree.Client,
    monkeypatch: pytest.MonkeyPatch,
    is_saved: bool,
    form: str,
) -> None:
    if form == "spooled_reader":
        monkeypatch.setattr("buftree._owned_batch._MAX_READER_MEMORY_BYTES", 40)
    rows = pa.concat_tables(
        pa.table({"op": pa.array([op]).dictionary_encode(), "name": [str(index)]})
        for index, op in enumerate(["insert", "delete"] * 3)
    )
    gateway.put_errors = [("unknown", is_saved)]
    batch = [rows].pop if form == "function" else rows.to_reader()
    assert client.submit("names", batch).sequence == 10
    assert gateway.put_rows == [rows.to_pylist()] * 2


def test_iterator_error_is_raised_after_earlier_batches_are_saved(
    gateway: ScriptedGateway, client: buftree.Client
) -> None:
    def generate_batches() -> Iterator[pa.Table]:
        yield _BATCH
        raise KeyError("second batch")

    acknowledgements: list[buftree.Acknowledgement] = []
    with pytest.raises(KeyError, match="second batch"):
        client.submit_many("names", generate_batches(), on_acknowledgement=acknowledgements.append)
    assert len(acknowledgements) == gateway.saved_count == 1


def test_results_are_ordered_deduplicated_and_limited_across_streams(
    gateway: ScriptedGateway, client: buftree.Client
) -> None:
    gateway.streams = [
        [
            _create_result_message((1, 4, 2, "c"), (2, 0, None, "x"), (1, 4, 2, "a")),
            _create_result_message(),
            _create_result_message((1, 4, 2, "a"), (1, 9, 1, "z"), (1, 0, None, "b")),
            _create_result_message((1, 0, None, "a"), (1, 4, 2, "b"), complete=[1, 3]),
        ],
        [_create_result_message((1, 0, None, "q"), (2, 0, 5, "y"), complete=[2])],
    ]
    results = dict(client.read_results("names", [1, 2, 3]))
    assert {sequence: convert_to_rows(result) for sequence, result in results.items()} == {
        1: [(0, "a"), (0, "b"), (4, "a"), (4, "b"), (9, "z")],
        2: [(0, "y")],
        3: [],
    }
    assert [ticket["sequences"] for ticket in gateway.tickets] == [[1, 2, 3], [2]]


def test_expired_result_is_an_error(gateway: ScriptedGateway, client: buftree.Client) -> None:
    gateway.streams = [[_create_result_message((1, 0, None, "a"), expired=[1])]]
    with pytest.raises(buftree.ResultExpiredError):
        client.read_result("names", 1)


def test_export_resumes_at_the_last_ticket(
    gateway: ScriptedGateway, client: buftree.Client
) -> None:
    gateway.streams = [[_create_export_message(*names)] for names in ("ab", "bc", "cd")]
    with client.open_export("names") as export:
        assert export.open_reader().read_all()["name"].to_pylist() == ["a", "b", "c"]
    assert [ticket["from"] for ticket in gateway.tickets] == ["a", "b", "c"]


def test_failed_export_leaves_no_manifest(
    gateway: ScriptedGateway, client: buftree.Client, tmp_path: Path
) -> None:
    record_batch, ticket = _create_export_message("a", "b")
    gateway.streams = [[(record_batch, ticket)], *[[(record_batch[:0], ticket)]] * 3]
    with client.open_export("names") as export, pytest.raises(buftree.BuftreeError):
        export.write_parquet(tmp_path)
    assert not (tmp_path / "_manifest.json").exists()


def test_connect_refuses_what_is_not_a_cluster(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.delenv("BUFTREE_CLUSTER", raising=False)
    for argument in (None, tmp_path, tmp_path / "absent"):
        with pytest.raises(buftree.InvalidInputError, match="cluster"):
            buftree.connect(argument)


@pytest.mark.parametrize("error_class", ["refused", "denied", "invalid"])
@pytest.mark.parametrize("method", ["execute", "execute_many", "execute_resumable"])
def test_result_error_reports_the_saved_batch(
    gateway: ScriptedGateway, client: buftree.Client, method: str, error_class: str
) -> None:
    gateway.has_queries, gateway.get_error = True, error_class
    calls = {
        "execute": lambda: client.execute("names", _BATCH),
        "execute_many": lambda: list(client.execute_many("names", [_BATCH])),
        "execute_resumable": lambda: list(
            client.execute_resumable("names", [_BATCH], session="job", is_stored=lambda _: False)
        ),
    }
    with pytest.raises((buftree.UnknownOutcomeError, buftree.ResultExpiredError)) as error:
        calls[method]()
    assert error.value.sequence == 10


@pytest.mark.parametrize("error_class", ["invalid", "denied"])
def test_invalid_repetition_of_a_saved_batch_is_an_unknown_outcome(
    gateway: ScriptedGateway, client: buftree.Client, error_class: str
) -> None:
    gateway.put_errors = [("unknown", True), (error_class, False)]
    with pytest.raises(buftree.UnknownOutcomeError, match="is saved"):
        client.submit("names", _BATCH)


def test_buftree_error_of_a_function_propagates_unchanged(client: buftree.Client) -> None:
    expected = buftree.UnknownOutcomeError("from another cluster")

    def open_batch() -> pa.Table:
        raise expected

    with pytest.raises(buftree.UnknownOutcomeError) as error:
        client.submit("names", open_batch)
    assert error.value is expected


def test_callback_error_does_not_deny_later_batches(client: buftree.Client) -> None:
    def record_progress(acknowledgement: buftree.Acknowledgement) -> None:
        raise buftree.RefusedError("from another call")

    with pytest.raises(buftree.UnknownOutcomeError, match="later batches may be saved"):
        client.submit_many("names", [_BATCH], on_acknowledgement=record_progress)


def test_working_result_stream_renews_the_retry_timeout(
    gateway: ScriptedGateway, client: buftree.Client
) -> None:
    heartbeats = [_create_result_message()] * 2
    gateway.streams = [*[heartbeats] * 3, [_create_result_message((1, 0, None, "a"), complete=[1])]]
    assert client.read_result("names", 1)["name"].to_pylist() == ["a"]


def test_confirmation_is_retried(gateway: ScriptedGateway, client: buftree.Client) -> None:
    gateway.has_queries = True
    gateway.streams = [[_create_result_message(complete=[10])]]
    gateway.confirm_errors = ["unknown"]
    client.execute("names", _BATCH)
    assert gateway.action_types[-2:] == ["confirm", "confirm"]


@pytest.mark.parametrize("message", ["the gateway cannot use the control log", "no node answers"])
def test_batch_is_retried_through_another_gateway(gateway: ScriptedGateway, message: str) -> None:
    class RefusingGateway(ScriptedGateway):
        def do_put(self, context: object, descriptor: Any, reader: Any, writer: Any) -> None:
            raise flight.FlightServerError(f"refused: {message}")

        def do_action(self, context: object, action: flight.Action) -> list[bytes]:
            return gateway.do_action(context, action)

    with RefusingGateway() as refusing_gateway:
        addresses = [f"127.0.0.1:{server.port}" for server in (gateway, refusing_gateway)]
        for ordered_addresses in (addresses, addresses[::-1]):
            with buftree.connect(ordered_addresses, retry_timeout=0) as client:
                client.submit("names", _BATCH)
    assert gateway.saved_count == 2


def test_export_reader_repeats_its_error(gateway: ScriptedGateway, client: buftree.Client) -> None:
    gateway.get_error = "refused"
    with client.open_export("names") as export:
        reader = export.open_reader()
        for _ in range(2):
            with pytest.raises(buftree.RefusedError):
                reader.read_all()


def test_outage_of_an_idle_result_stream_is_no_error(
    gateway: ScriptedGateway, client: buftree.Client
) -> None:
    gateway.get_error = "refused"
    with client.open_result_stream("names") as stream:
        wait_until(lambda: gateway.tickets, gateway.tickets.copy)
        # Long enough to use up the retries.
        time.sleep(0.5)
        first_message = (_create_result_message()[0], {"stream": "1"})
        gateway.streams = [[first_message, _create_result_message(complete=[1])]]
        gateway.get_error = ""
        assert stream.subscribe(1).result(TIMEOUT_SECONDS).num_rows == 0


def test_slow_refusals_end_after_the_retry_timeout(
    gateway: ScriptedGateway, monkeypatch: pytest.MonkeyPatch
) -> None:
    clock = types.SimpleNamespace(
        monotonic=lambda: 61 * len(gateway.put_commands), sleep=time.sleep
    )
    monkeypatch.setattr("buftree._gateways.time", clock)
    gateway.put_errors = [("refused", False)] * 20
    with (
        buftree.connect([f"127.0.0.1:{gateway.port}"] * 16) as client,
        pytest.raises(buftree.RefusedError),
    ):
        client.submit("names", _BATCH)
    assert len(gateway.put_commands) == 2


@pytest.mark.parametrize("is_export", [False, True])
def test_call_leaves_a_cut_off_gateway(gateway: ScriptedGateway, is_export: bool) -> None:
    refused_calls = []

    class CutOffGateway(ScriptedGateway):
        def do_put(self, context: flight.ServerCallContext, *arguments: object) -> None:
            refused_calls.append(arguments[0])
            context.add_trailer("x-arrow-status-detail-bin", "gateway_cut_off")
            raise flight.FlightServerError("refused: scripted error")

        do_get = do_put

        def do_action(self, context: object, action: flight.Action) -> list[bytes]:
            return gateway.do_action(context, action)

    with CutOffGateway() as cut_off_gateway:
        # Each export makes three calls, so they start at either gateway in turn.
        addresses = [f"127.0.0.1:{server.port}" for server in (gateway, cut_off_gateway)]
        with buftree.connect(addresses, retry_timeout=0) as client:
            for _ in range(6):
                if not is_export:
                    client.submit("names", _BATCH)
                    continue
                gateway.streams = [[_create_export_message("a", "b")]]
                with client.open_export("names") as export:
                    assert export.open_reader().read_all() == _BATCH
    assert len(refused_calls) == 1
    assert gateway.saved_count == (0 if is_export else 6)
