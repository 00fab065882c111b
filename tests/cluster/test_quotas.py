"""The quotas of docs/security.md on a running cluster with tokens."""

import concurrent.futures
import contextlib
import re
from collections.abc import Callable

import pyarrow as pa
import pytest
from local_cluster import LocalCluster, run_buftree, wait_until
from plain_flight import FLIGHT_ERRORS, PlainClient, Upload, encode_json

_SCHEMA = {"columns": [{"name": "id", "type": "int64"}], "key": ["id"]}
_ROWS = pa.table({"id": [1, 2]})
_LOOKUP = pa.table({"op": ["lookup"], "id": [1]})
# Many tokens make each one's share small, and the tests short.
_READER_COUNT = 64


def _connect(cluster: LocalCluster, token_name: str) -> PlainClient:
    directory = cluster.directory / "credentials/clients" / token_name
    authorization = b"Bearer " + (directory / "token").read_bytes().strip()
    authority = (directory / "ca.pem").read_bytes()
    return PlainClient(cluster.get_gateway_addresses()[0], authority, authorization)


def _change_tokens(cluster: LocalCluster, *options: str) -> None:
    run_buftree("credentials", "--dir", cluster.directory / "credentials", *options)


def _get_error(call: Callable[[], object]) -> str:
    try:
        call()
    except FLIGHT_ERRORS as error:
        return str(error)
    return ""


def _repeat_until_error(call: Callable[[int], object], max_count: int) -> str:
    errors = (_get_error(lambda index=index: call(index)) for index in range(max_count))
    return next(filter(None, errors), "no error")


def _submit_in_session(client: PlainClient, session: str, batch: pa.Table) -> int:
    attempt = client.call_action("open_session", session=session)["attempt"]
    return client.submit(batch, table="t", session=session, attempt=attempt, counter=0)["sequence"]


def _read_result(client: PlainClient, sequence: int) -> pa.Table:
    return client.open_stream(encode_json(type="results", sequences=[sequence])).read_all()


@pytest.fixture
def writer(private_cluster: LocalCluster) -> PlainClient:
    """Starts the cluster, with the read-only tokens reader0, reader1 and so on."""
    private_cluster.start(2, "--secure", "--memory=64MiB")
    options = (f"--read-only-token=reader{index}" for index in range(_READER_COUNT))
    _change_tokens(private_cluster, *options)
    reader = _connect(private_cluster, f"reader{_READER_COUNT - 1}")
    wait_until(lambda: not _get_error(lambda: reader.call_action("status")), lambda: "denied")
    client = _connect(private_cluster, "writer")
    client.call_action("create_table", table="t", schema=_SCHEMA)
    return client


def test_token_at_its_quotas_is_refused_and_others_are_not(
    private_cluster: LocalCluster, writer: PlainClient
) -> None:
    sequence = _submit_in_session(writer, "job", _ROWS)
    readers = [_connect(private_cluster, f"reader{index}") for index in range(5)]
    with contextlib.ExitStack() as stack:

        def open_stream(_: int) -> None:
            stream = readers[3].open_stream(encode_json(type="results", table="t", follow=True))
            stack.callback(stream.cancel)

        def open_connection(_: int) -> None:
            client = _connect(private_cluster, "reader5")
            stack.callback(client.client.close)
            client.call_action("list_tables")

        calls = {
            r"quota of \d+ connections": open_connection,
            "session quota of": lambda index: _submit_in_session(readers[0], str(index), _LOOKUP),
            "unconfirmed results": lambda _: readers[1].submit(_LOOKUP, table="t"),
            r"quota of \d+ open exports": lambda _: readers[2].begin_export(table="t"),
            r"quota of \d+ open calls": open_stream,
        }
        errors = {pattern: _repeat_until_error(call, 100) for pattern, call in calls.items()}
        assert all(re.search(f"refused: .*{key}", error) for key, error in errors.items()), errors

        assert _submit_in_session(writer, "job", _ROWS) == sequence
        for client in (writer, readers[4]):
            assert len(_read_result(client, _submit_in_session(client, "new", _LOOKUP))) == 1
            client.begin_export(table="t")


def test_idle_uploads_of_one_token_leave_schema_memory_to_another(
    private_cluster: LocalCluster, writer: PlainClient
) -> None:
    # Five such schemas fill the 2 MiB that a gateway has for them.
    metadata = {"padding": "x" * 400 * 1024}
    reader = _connect(private_cluster, "reader0")
    lookup = _LOOKUP.replace_schema_metadata(metadata)
    command = encode_json(table="t")
    with concurrent.futures.ThreadPoolExecutor(12) as pool:
        uploads = [pool.submit(Upload, reader, lookup.schema, command) for _ in range(6)]
        replies = {pool.submit(lambda u=u: u.result().reader.read()): u for u in uploads}
        try:
            refused_upload = replies[next(concurrent.futures.as_completed(replies))]
            error = _get_error(lambda: refused_upload.result().writer.close())
            assert "refused: the gateway has no memory" in error
            assert writer.submit(_ROWS.replace_schema_metadata(metadata), table="t")["sequence"]
        finally:
            for upload in uploads:
                _get_error(lambda upload=upload: upload.result().writer.done_writing())


def test_selections_of_one_token_leave_memory_to_another(
    private_cluster: LocalCluster, writer: PlainClient
) -> None:
    names = [f"c{index}" for index in range(600)]
    columns = [{"name": name, "type": "int64"} for name in names]
    writer.call_action("create_table", table="wide", schema={"columns": columns, "key": ["c0"]})
    reader = _connect(private_cluster, "reader0")
    with contextlib.ExitStack() as stack:

        def open_stream(client: PlainClient, omitted_index: int) -> None:
            selection = names[:omitted_index] + names[omitted_index + 1 :]
            ticket = encode_json(type="results", table="wide", follow=True, columns=selection)
            stack.callback(client.open_stream(ticket).cancel)

        error = _repeat_until_error(lambda index: open_stream(reader, index + 1), 20)
        assert "refused: the gateway has no memory for another selection" in error
        open_stream(writer, 100)


def test_opening_sessions_does_not_grow_the_control_state(
    private_cluster: LocalCluster, writer: PlainClient
) -> None:
    sequence = _submit_in_session(writer, "job", _ROWS)
    reader = _connect(private_cluster, "reader0")
    first_attempt = reader.call_action("open_session", session="first")["attempt"]
    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda n: reader.call_action("open_session", session=str(n)), range(500)))
    with pytest.raises(FLIGHT_ERRORS, match="unknown: the session is not open"):
        reader.submit(_LOOKUP, table="t", session="first", attempt=first_attempt, counter=0)
    assert _submit_in_session(reader, "first", _LOOKUP) == sequence + 1
    assert _submit_in_session(writer, "job", _ROWS) == sequence


@pytest.mark.parametrize("stops_other_gateway", [False, True])
def test_revocation_releases_results_and_exports(
    private_cluster: LocalCluster, writer: PlainClient, stops_other_gateway: bool
) -> None:
    writer.submit(_ROWS, table="t")
    revoked, other = (_connect(private_cluster, name) for name in ("reader0", "reader1"))
    sequences, tickets = [], []
    for client in (revoked, other):
        sequences.append(client.submit(_LOOKUP, table="t")["sequence"])
        info = client.begin_export(table="t", idle_timeout_seconds=7 * 24 * 3600)
        tickets.append(info.endpoints[0].ticket.ticket)
    if stops_other_gateway:
        private_cluster.kill_processes(private_cluster.find_pids("gateway1"))
    _change_tokens(private_cluster, "--revoke-token=reader0")

    def get_export_error() -> str:
        return _get_error(lambda: writer.open_stream(tickets[0]).read_all())

    wait_until(lambda: "has ended" in get_export_error(), get_export_error)
    with pytest.raises(FLIGHT_ERRORS, match="has no results"):
        _read_result(writer, sequences[0])
    assert len(_read_result(other, sequences[1])) == 1
    other.open_stream(tickets[1]).read_all()


def test_forgetting_expired_sessions_keeps_open_ones(cluster, client, table) -> None:
    client.create_table(table, pa.schema({"id": pa.int64()}), ["id"])
    batch = pa.table({"id": [1]})
    acknowledgement = client.open_session(table).submit(table, batch)
    cluster.run("forget-expired-sessions")
    assert client.open_session(table).submit(table, batch) == acknowledgement
