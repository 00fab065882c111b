"""TLS and tokens on running clusters, as docs/security.md describes them."""

import contextlib
import json
import random
import socket
import ssl
import stat
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import payments
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from local_cluster import (
    BINARY,
    TIMEOUT_SECONDS,
    LocalCluster,
    reserve_address,
    run_buftree,
    wait_until,
)
from model import assert_rows_equal, read_export
from plain_flight import FLIGHT_ERRORS, PlainClient, encode_json

import buftree

_SCHEMA = pa.schema([("id", pa.string()), ("note", pa.string())])
_ROWS = pa.table({"id": ["a", "b"], "note": ["first", "second"]})
# With an empty SETTINGS frame.
_HTTP2_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + b"\0\0\0\4\0\0\0\0\0"
_LOOKUP = pa.table({"op": ["lookup"], "id": ["b"]})


def _get_client_directory(cluster: LocalCluster, token_name: str) -> Path:
    return cluster.directory / "credentials/clients" / token_name


def _connect(cluster: LocalCluster, token_name: str) -> buftree.Client:
    credentials = _get_client_directory(cluster, token_name)
    return buftree.connect(cluster.get_gateway_addresses(), credentials=credentials)


def _connect_plain(cluster: LocalCluster, authorization: bytes | None) -> PlainClient:
    authority = (cluster.directory / "credentials/ca.pem").read_bytes()
    return PlainClient(cluster.get_gateway_addresses()[0], authority, authorization)


def _get_bearer(cluster: LocalCluster, token_name: str) -> bytes:
    return b"Bearer " + (_get_client_directory(cluster, token_name) / "token").read_bytes().strip()


@contextlib.contextmanager
def _run_process(command: list[object], log_path: Path) -> Iterator[None]:
    with (
        log_path.open("w") as log,
        subprocess.Popen(map(str, command), cwd=log_path.parent, stderr=log) as process,
    ):
        try:
            yield
        finally:
            process.kill()


def _wait_for_text(log_path: Path, text: str) -> None:
    wait_until(lambda: text in log_path.read_text(), log_path.read_text)


@pytest.fixture
def writer(secure_cluster: LocalCluster, table: str) -> Iterator[buftree.Client]:
    """Has saved _ROWS in `table`."""
    with _connect(secure_cluster, "writer") as client:
        client.create_table(table, _SCHEMA, ["id"])
        client.submit(table, _ROWS)
        yield client


@pytest.fixture
def reader(secure_cluster: LocalCluster) -> Iterator[buftree.Client]:
    with _connect(secure_cluster, "reader") as client:
        yield client


@pytest.fixture
def other_authority(tmp_path: Path) -> Path:
    run_buftree("credentials", "--dir", tmp_path / "other")
    return tmp_path / "other"


@pytest.fixture
def allocate_address() -> Iterator[Callable[[], str]]:
    with contextlib.ExitStack() as stack:
        yield lambda: stack.enter_context(reserve_address())


@pytest.fixture
def silent_address(allocate_address: Callable[[], str]) -> str:
    """The address of a socket that accepts no connection."""
    return allocate_address()


@pytest.mark.sanitizer
def test_commands_work_with_environment_variables(
    secure_cluster: LocalCluster, table: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    addresses = ",".join(secure_cluster.get_gateway_addresses())
    monkeypatch.setenv("BUFTREE_CREDENTIALS", str(_get_client_directory(secure_cluster, "writer")))
    model = payments.create_model()
    operations = payments.generate_operations(random.Random(1), 20_000)
    pq.write_table(model.create_batch(operations), tmp_path / "batch.parquet")
    schema_path = payments.write_schema_file(tmp_path)
    run_buftree("create-table", table, "--schema", schema_path, cluster=addresses)
    submit = ("submit", table, tmp_path / "batch.parquet", "--results", tmp_path / "results")
    run_buftree(*submit, cluster=addresses)
    (result_path,) = (tmp_path / "results").glob("*.parquet")
    assert_rows_equal(pq.read_table(result_path), model.apply_batch(operations))

    monkeypatch.setenv("BUFTREE_CREDENTIALS", str(_get_client_directory(secure_cluster, "reader")))
    assert "read-only" in run_buftree(*submit, cluster=addresses, expected_exit_code=2).stderr
    run_buftree("export", table, "--output", tmp_path / "export", cluster=addresses)
    manifest = json.loads((tmp_path / "export/_manifest.json").read_text())
    assert manifest["row_count"] == len(model.get_records())
    with buftree.connect(addresses) as client:
        assert_rows_equal(read_export(client, table), model.get_records())


@pytest.mark.sanitizer
@pytest.mark.parametrize(
    "authorization",
    [None, b"Bearer", b"Bearer wrong", b"Basic !", pytest.param(b"x" * 999, id="long")],
)
def test_every_call_needs_a_valid_token(
    secure_cluster: LocalCluster, writer: buftree.Client, table: str, authorization: bytes | None
) -> None:
    valid = _connect_plain(secure_cluster, _get_bearer(secure_cluster, "writer"))
    sequence = valid.submit(_LOOKUP, table=table)["sequence"]
    export_ticket = valid.begin_export(table=table).endpoints[0].ticket.ticket
    result_ticket = encode_json(type="results", sequences=[sequence])
    client = _connect_plain(secure_cluster, authorization)
    calls = [
        lambda: client.client.list_actions(client.options),
        lambda: client.submit(pa.table({"op": ["delete"], "id": ["a"]}), table=table),
        lambda: client.begin_export(table=table),
        lambda: client.open_stream(export_ticket).read_all(),
        lambda: client.open_stream(result_ticket).read_all(),
        *(
            lambda action=action: client.call_action(action.type)
            for action in valid.client.list_actions(valid.options)
        ),
    ]
    for call in calls:
        with pytest.raises(
            FLIGHT_ERRORS, match=r"denied: the (call has no token|token is unknown)"
        ):
            call()
    assert len(read_export(writer, table)) == 2


def test_flood_uses_credentials(secure_cluster: LocalCluster) -> None:
    process = run_buftree(
        *("bench", "flood", "--json", "--profile=none", "--records-per-node=10000"),
        *("--batch-size=1000", "--rate=10000", "--seconds=1", "--warmup-seconds=0"),
        *("--result-delay-bound=2s", "--cluster", ",".join(secure_cluster.get_gateway_addresses())),
        *("--credentials", _get_client_directory(secure_cluster, "writer")),
    )
    report = json.loads(process.stdout)
    assert report["checked_row_count"] > 0
    assert report["mismatch_count"] == 0


def test_read_only_token_reads_and_changes_nothing(
    writer: buftree.Client, reader: buftree.Client, table: str
) -> None:
    assert reader.execute(table, _LOOKUP)["note"].to_pylist() == ["second"]
    assert table in [info.name for info in reader.list_tables()]
    wait_until(lambda: reader.get_status()["is_ready"], reader.get_status)
    for op in ("insert", "delete"):
        # The update follows several segments of queries.
        batch = pa.table({"op": ["lookup"] * 300_000 + [op], "id": ["a"] * 300_001})
        with pytest.raises(buftree.AccessDeniedError, match="'reader' is read-only"):
            reader.submit(table, batch)
    with pytest.raises(buftree.AccessDeniedError):
        reader.submit(table, _ROWS)
    with pytest.raises(buftree.AccessDeniedError):
        reader.create_table(table + "_new", _SCHEMA, ["id"])
    with pytest.raises(buftree.AccessDeniedError):
        reader.drop_table(table)
    with pytest.raises(buftree.AccessDeniedError):
        reader.list_pins()
    with pytest.raises(buftree.AccessDeniedError):
        reader.release_pins(table=table)
    with pytest.raises(buftree.AccessDeniedError):
        reader.purge_table(table)
    assert_rows_equal(read_export(reader, table), [("a", "first"), ("b", "second")])


def test_read_only_token_cannot_reach_the_session_of_a_writer(
    secure_cluster: LocalCluster, writer: buftree.Client, reader: buftree.Client, table: str
) -> None:
    sequence = writer.open_session(table).submit(table, _ROWS).sequence
    session = reader.open_session(table, resume=True)
    assert session.next_counter == 0
    session.submit(table, _LOOKUP)
    assert reader.open_session(table, resume=True).next_counter == 1
    plain = _connect_plain(secure_cluster, _get_bearer(secure_cluster, "reader"))
    plain.call_action("close_session", session=table)
    assert writer.open_session(table).submit(table, _ROWS).sequence == sequence


def _start_resumable_job(client: buftree.Client, table: str) -> Iterator[tuple[int, pa.Table]]:
    return client.execute_resumable(
        table,
        [_LOOKUP] * 5,
        session=table,
        is_stored=lambda _: False,
        max_in_flight=1,
        max_pending_results=1,
    )


@pytest.mark.parametrize("is_reader_first", [False, True])
def test_resumable_job_of_a_read_only_token_runs_beside_that_of_a_writer(
    writer: buftree.Client, reader: buftree.Client, table: str, is_reader_first: bool
) -> None:
    clients = (reader, writer) if is_reader_first else (writer, reader)
    jobs = [_start_resumable_job(client, table) for client in clients]
    assert len(list(zip(*jobs, strict=True))) == 5


def test_resumable_job_continues_that_of_another_read_write_token(
    secure_cluster: LocalCluster, writer: buftree.Client, table: str
) -> None:
    directory = secure_cluster.directory / "credentials"
    run_buftree("credentials", "--dir", directory, "--token", table)
    credentials = _get_client_directory(secure_cluster, table)
    with (
        buftree.connect(
            secure_cluster.get_gateway_addresses()[:1], credentials=credentials
        ) as other_writer,
        contextlib.closing(_start_resumable_job(writer, table)) as earlier_job,
    ):

        def is_accepted() -> bool:
            with contextlib.suppress(buftree.AccessDeniedError):
                return bool(other_writer.list_tables())
            return False

        wait_until(is_accepted, lambda: "denied")
        first_sequence, _ = next(earlier_job)
        sequences = [sequence for sequence, _ in _start_resumable_job(other_writer, table)]
        assert (sequences[0], len(sequences)) == (first_sequence, 5)
        with pytest.raises(buftree.ResultExpiredError, match=f"batch {sequences[1]} "):
            list(earlier_job)
    run_buftree("credentials", "--dir", directory, "--revoke-token", table)


def test_read_only_token_cancels_only_its_own_session(
    secure_cluster: LocalCluster, writer: buftree.Client, reader: buftree.Client, table: str
) -> None:
    kept, cancelled = (
        client.open_session(table).submit(table, _LOOKUP).sequence for client in (writer, reader)
    )
    plain = _connect_plain(secure_cluster, _get_bearer(secure_cluster, "reader"))
    plain.call_action("cancel", session=table)
    pins = [pin for pin in writer.list_pins() if pin["table"] == table]
    assert [(pin["first_sequence"], pin["batch_count"]) for pin in pins] == [(kept, 1)], cancelled
    writer.confirm_results([kept])


def test_read_only_token_subscribes_only_on_its_own_streams(
    secure_cluster: LocalCluster, writer: buftree.Client, table: str
) -> None:
    sequence = writer.submit(table, _LOOKUP).sequence
    clients = {
        name: _connect_plain(secure_cluster, _get_bearer(secure_cluster, name))
        for name in ("reader", "writer")
    }
    ticket = json.dumps({"type": "results", "table": table, "follow": True}).encode()
    streams = {name: client.open_stream(ticket) for name, client in clients.items()}
    ids = {
        name: json.loads(stream.read_chunk().app_metadata.to_pybytes())["stream"]
        for name, stream in streams.items()
    }
    with pytest.raises(FLIGHT_ERRORS, match=r"denied: .* stream of another token"):
        clients["reader"].call_action("subscribe", stream=ids["writer"], sequences=[sequence])
    for client in clients.values():
        client.call_action("subscribe", stream=ids["reader"], sequences=[sequence])
    for stream in streams.values():
        stream.cancel()
    writer.confirm_results([sequence])


def test_read_only_token_releases_only_its_own_results_and_exports(
    secure_cluster: LocalCluster, writer: buftree.Client, reader: buftree.Client, table: str
) -> None:
    writer_sequence = writer.submit(table, _LOOKUP).sequence
    reader_sequence = reader.submit(table, _LOOKUP).sequence
    with pytest.raises(buftree.AccessDeniedError, match="another token"):
        reader.confirm_results([reader_sequence, writer_sequence])
    with pytest.raises(buftree.AccessDeniedError, match="another token"):
        reader.cancel_queries([writer_sequence])
    assert len(writer.read_result(table, writer_sequence)) == 1
    for _ in range(2):
        reader.confirm_results([reader_sequence])
    with pytest.raises(buftree.InvalidInputError, match="no results"):
        reader.read_result(table, reader_sequence)

    plain_writer = _connect_plain(secure_cluster, _get_bearer(secure_cluster, "writer"))
    plain_reader = _connect_plain(secure_cluster, _get_bearer(secure_cluster, "reader"))
    info = plain_writer.begin_export(table=table)
    with pytest.raises(FLIGHT_ERRORS, match="another token"):
        plain_reader.call_action("end_export", export=json.loads(info.app_metadata)["export"])
    plain_writer.open_stream(info.endpoints[0].ticket.ticket).read_all()
    info = plain_reader.begin_export(table=table)
    plain_reader.call_action("end_export", export=json.loads(info.app_metadata)["export"])
    with pytest.raises(FLIGHT_ERRORS, match="has ended"):
        plain_reader.open_stream(info.endpoints[0].ticket.ticket).read_all()


def test_added_token_works_and_revoked_token_ends_its_stream(
    secure_cluster: LocalCluster, writer: buftree.Client, table: str
) -> None:
    directory = secure_cluster.directory / "credentials"
    run_buftree("credentials", "--dir", directory, "--read-only-token", table)
    client = _connect_plain(secure_cluster, _get_bearer(secure_cluster, table))

    def is_accepted() -> bool:
        try:
            client.call_action("status")
        except FLIGHT_ERRORS as error:
            if "denied:" not in str(error):
                raise
            return False
        return True

    wait_until(is_accepted, lambda: "denied")
    stream = client.open_stream(encode_json(type="results", table=table, follow=True))
    stream.read_chunk()
    run_buftree("credentials", "--dir", directory, "--revoke-token", table)
    with pytest.raises(FLIGHT_ERRORS, match="RST_STREAM"):
        stream.read_all()
    assert not is_accepted()
    wait_until(lambda: writer.get_status()["is_ready"], writer.get_status)


def test_client_rejects_another_authority_and_gateway_rejects_plaintext(
    secure_cluster: LocalCluster, other_authority: Path
) -> None:
    addresses = ",".join(secure_cluster.get_gateway_addresses())
    status = ("status", "--retry-timeout", "100ms")
    credentials = other_authority / "clients/writer"
    process = run_buftree(
        *status, "--credentials", credentials, cluster=addresses, expected_exit_code=3
    )
    assert "certificate verify failed" in process.stderr
    assert "--credentials" in run_buftree(*status, cluster=addresses, expected_exit_code=3).stderr
    for options in ({"credentials": credentials}, {}):
        client = buftree.connect(addresses, retry_timeout=0, **options)
        with client, pytest.raises(buftree.UnknownOutcomeError, match="connection to"):
            client.get_status()


def test_client_rejects_another_host_name(
    tmp_path: Path, silent_address: str, allocate_address: Callable[[], str]
) -> None:
    run_buftree("credentials", "--dir", tmp_path, "--host", "localhost")
    port = allocate_address().split(":")[1]
    command = [BINARY, "gateway", "--id=0", f"--coordinators={silent_address}"]
    command += ["--listen=127.0.0.1:0", f"--flight-listen=127.0.0.1:{port}"]
    command += [f"--credentials={tmp_path}/hosts/localhost"]
    assert "is not valid for 127.0.0.1" in run_buftree(*command[1:], expected_exit_code=2).stderr

    command += ["--advertise=localhost:1", f"--flight-advertise=localhost:{port}"]
    status = ("status", "--retry-timeout=100ms", f"--credentials={tmp_path}/clients/writer")

    def get_error() -> str:
        return run_buftree(*status, cluster=f"127.0.0.1:{port}", expected_exit_code=3).stderr

    with _run_process(command, tmp_path / "gateway.log"):
        wait_until(
            lambda: "Peer name 127.0.0.1 is not in peer certificate" in get_error(), get_error
        )


def test_unreadable_token_list_refuses_calls_and_releases_nothing(
    private_cluster: LocalCluster,
) -> None:
    cluster = private_cluster
    cluster.start(2, "--secure")
    with _connect(cluster, "writer") as writer:
        writer.create_table("notes", _SCHEMA, ["id"])
        writer.submit("notes", _ROWS)
        sequence = writer.submit("notes", _LOOKUP).sequence
    client = _connect_plain(cluster, _get_bearer(cluster, "writer"))
    stream = client.open_stream(encode_json(type="results", table="notes", follow=True))
    stream.read_chunk()
    paths = list(cluster.directory.glob("credentials/hosts/*/tokens.json"))
    contents = paths[0].read_text()
    for path in paths:
        path.write_text(contents[: len(contents) // 2])

    def is_refused() -> bool:
        try:
            client.call_action("status")
        except FLIGHT_ERRORS as error:
            return "refused: the gateway cannot use its tokens.json" in str(error)
        return False

    wait_until(is_refused, lambda: "the previous tokens are still accepted")
    with pytest.raises(FLIGHT_ERRORS, match="RST_STREAM"):
        stream.read_all()
    for path in paths:
        path.write_text(contents)
    with _connect(cluster, "writer") as writer:
        assert dict(writer.read_results("notes", [sequence]))[sequence].num_rows == 1


def _is_admitted(port: int, authority: Path, host_directory: Path | None) -> bool:
    """Returns whether the server sends any byte inside TLS."""
    context = ssl.create_default_context(cafile=authority)
    context.set_alpn_protocols(["h2", "http/1.1"])
    if host_directory:
        context.load_cert_chain(host_directory / "cert.pem", host_directory / "key.pem")
    for request in (_HTTP2_PREFACE, b"GET /version HTTP/1.0\r\n\r\n"):
        with (
            socket.create_connection(("127.0.0.1", port), TIMEOUT_SECONDS) as connection,
            contextlib.suppress(ssl.SSLError, ConnectionError),
            context.wrap_socket(connection, server_hostname="127.0.0.1") as stream,
        ):
            stream.sendall(request)
            if stream.recv(1):
                return True
    return False


@pytest.mark.sanitizer
def test_internal_ports_need_a_host_certificate(
    secure_cluster: LocalCluster, other_authority: Path
) -> None:
    config = json.loads((secure_cluster.directory / "cluster.json").read_text())["config"]
    coordinator_port = config["coordinators"][0]["port"]
    ports = [config["nodes"][0]["port"], config["gateways"][0]["port"]]
    ports += range(coordinator_port, coordinator_port + 4)
    directory = secure_cluster.directory / "credentials"
    for port in ports:
        assert _is_admitted(port, directory / "ca.pem", directory / "hosts/localhost"), port
        assert not _is_admitted(port, directory / "ca.pem", None), port
        assert not _is_admitted(port, directory / "ca.pem", other_authority / "hosts/localhost")


@pytest.mark.parametrize(
    "arguments",
    [
        ("node", "--listen=0.0.0.0:0", "--advertise=127.0.0.1:1"),
        ("gateway", "--listen=0.0.0.0:0", "--advertise=127.0.0.1:1"),
        ("gateway", "--flight-listen=0.0.0.0:0", "--flight-advertise=127.0.0.1:1"),
        ("coordinator", "--listen=0.0.0.0:0"),
    ],
)
def test_process_refuses_to_listen_beyond_loopback(
    tmp_path: Path, silent_address: str, arguments: tuple[str, ...]
) -> None:
    process = run_buftree(
        *arguments,
        "--id=0",
        "--dir",
        tmp_path,
        "--coordinators",
        silent_address,
        expected_exit_code=2,
    )
    assert "not a loopback address" in process.stderr
    assert "--insecure" in process.stderr


@pytest.mark.parametrize("option", ["--insecure", "--credentials=other/hosts/localhost"])
def test_process_listens_beyond_loopback_when_allowed(
    other_authority: Path, silent_address: str, option: str
) -> None:
    command = [BINARY, "node", "--id=0", "--dir=node", f"--coordinators={silent_address}"]
    command += ["--listen=0.0.0.0:0", "--advertise=127.0.0.1:1", option]
    log_path = other_authority.parent / "node.log"
    with _run_process(command, log_path):
        _wait_for_text(log_path, "is starting at")


def test_coordinator_uses_an_external_etcd_with_its_own_authority(
    other_authority: Path, tmp_path: Path, allocate_address: Callable[[], str]
) -> None:
    run_buftree("credentials", "--dir", tmp_path / "own")
    etcd_host = other_authority / "hosts/localhost"
    endpoint, peer_url = allocate_address(), f"http://{allocate_address()}"
    etcd = ["etcd", f"--listen-peer-urls={peer_url}", f"--initial-advertise-peer-urls={peer_url}"]
    etcd += [f"--initial-cluster=default={peer_url}", "--enable-grpc-gateway=false"]
    etcd += [f"--{name}-client-urls=https://{endpoint}" for name in ("listen", "advertise")]
    etcd += [f"--cert-file={etcd_host}/cert.pem", f"--key-file={etcd_host}/key.pem"]
    etcd += [f"--trusted-ca-file={etcd_host}/ca.pem", "--client-cert-auth"]
    coordinator = [BINARY, "coordinator", "--id=0", f"--coordinators={allocate_address()}"]
    coordinator += [f"--etcd-endpoints={endpoint}", "--credentials=own/hosts/localhost"]
    log_path = tmp_path / "coordinator.log"
    with _run_process(etcd, tmp_path / "etcd.log"):
        with _run_process(coordinator, log_path):
            _wait_for_text(log_path, "certificate verify failed")
        with _run_process([*coordinator, f"--etcd-credentials={etcd_host}"], log_path):
            _wait_for_text(log_path, "active from control log entry")


def test_gateway_closes_a_connection_without_a_token(secure_cluster: LocalCluster) -> None:
    host, port = secure_cluster.get_gateway_addresses()[0].split(":")
    context = ssl.create_default_context(cafile=secure_cluster.directory / "credentials/ca.pem")
    with (
        socket.create_connection((host, int(port)), TIMEOUT_SECONDS) as silent,
        socket.create_connection((host, int(port)), TIMEOUT_SECONDS) as connection,
        context.wrap_socket(connection, server_hostname=host) as stream,
    ):
        stream.sendall(_HTTP2_PREFACE)
        assert stream.makefile("rb").read() != b""
        assert silent.recv(1) == b""


def test_credentials_command_rejects_bad_input(other_authority: Path, silent_address: str) -> None:
    def read_files() -> dict[Path, bytes]:
        return {path: path.read_bytes() for path in other_authority.rglob("*") if path.is_file()}

    files = read_files()
    for arguments, message in [
        (("--host", "../db0"), "neither a DNS name nor an IP address"),
        (("--host", "db0:7000"), "without a port"),
        (("--host", "db0,"), "neither a DNS name"),
        (("--host", "db0", "--token", "../job"), "letters, digits"),
        (("--host", "db0", "--token", "reader"), "exists"),
        (("--revoke-token", "reader", "--revoke-token", "nobody"), "no token 'nobody'"),
    ]:
        command = ("credentials", "--dir", other_authority, *arguments)
        assert message in run_buftree(*command, expected_exit_code=2).stderr
    assert read_files() == files

    host_directory = other_authority / "hosts/localhost"
    process = run_buftree("credentials", "--dir", host_directory, expected_exit_code=2)
    assert "directory of the authority" in process.stderr
    process = run_buftree(
        "status", "--credentials", host_directory, cluster=silent_address, expected_exit_code=2
    )
    assert "a client needs" in process.stderr
    with pytest.raises(buftree.InvalidInputError, match="a client needs"):
        buftree.connect(silent_address, credentials=host_directory)
    gateway = ("gateway", "--id=0", "--coordinators", silent_address, "--credentials")
    process = run_buftree(*gateway, other_authority / "clients/writer", expected_exit_code=2)
    assert "a server process needs" in process.stderr
    (host_directory / "key.pem").chmod(0o644)
    assert "mode to 600" in run_buftree(*gateway, host_directory, expected_exit_code=2).stderr


def test_existing_cluster_turns_on_tls_and_survives_kills(private_cluster: LocalCluster) -> None:
    cluster, generator, model = private_cluster, random.Random(2), payments.create_model()

    def check_batch() -> None:
        operations = payments.generate_operations(generator, 2000)
        with buftree.connect(cluster.directory) as client:
            result = client.execute("payments", model.create_batch(operations))
            assert_rows_equal(result, model.apply_batch(operations))
            assert_rows_equal(read_export(client, "payments"), model.get_records())

    cluster.start(3)
    cluster.run(
        "create-table", "payments", "--schema", payments.write_schema_file(cluster.directory)
    )
    check_batch()
    start = ("cluster", "start", "--dir", cluster.directory, "--secure")
    assert "stop it" in run_buftree(*start, expected_exit_code=2).stderr
    cluster.stop()
    cluster.start(3, "--secure")
    check_batch()
    directory = cluster.directory / "credentials"
    for coordinator in cluster.get_processes("coordinator"):
        peer_port = int(coordinator["address"].split(":")[1]) + 2
        assert _is_admitted(peer_port, directory / "ca.pem", directory / "hosts/localhost")

    cluster.kill_processes(
        [process["pid"] for process in cluster.get_processes() if not process["id"]]
    )
    check_batch()
    cluster.start(3)
    cluster.kill_processes(cluster.find_pids())
    cluster.start(3)
    check_batch()


def _wait_until_merged(cluster: LocalCluster, node_id: int) -> None:
    """Waits until all records of the node are in its leaves, which no merge then rewrites."""

    def get_counters() -> dict[str, int]:
        return cluster.get_processes("node")[node_id]["counters"]

    last_round = cluster.get_status()["planned_round"]
    cluster.wait_for_status(lambda status: status["durable_round"] >= last_round)
    # These may have been measured before the last flush.
    old_counters = get_counters()

    def is_merged() -> bool:
        counters = get_counters()
        is_new = counters != old_counters
        return is_new and counters["leaf_bytes"] > 0 and counters["buffered_bytes"] == 0

    wait_until(is_merged, get_counters)


def test_files_are_private_and_logs_hold_no_record(private_cluster: LocalCluster) -> None:
    cluster, marker = private_cluster, "4929123456789012"
    (cluster.directory / "node0").mkdir(0o755, parents=True)
    cluster.start(3, "--secure", "--flush-interval=100ms", "--scrub-interval=1s")
    keys = [f"{marker}{index}" for index in range(100_000)]
    with buftree.connect(cluster.directory) as client:
        client.create_table("cards", _SCHEMA, ["id"])
        client.create_table("numbers", pa.schema([("id", pa.int8())]), ["id"])
        client.submit("cards", pa.table({"id": keys, "note": keys}))
        assert len(client.execute("cards", pa.table({"op": ["lookup"], "id": keys[:1]}))) == 1
        for batch in (pa.table({"id": [marker]}), pa.table({"op": [marker], "id": [1]})):
            with pytest.raises(buftree.InvalidInputError, match=marker):
                client.submit("numbers", batch)
        with pytest.raises(FLIGHT_ERRORS, match="denied"):
            _connect_plain(cluster, f"Bearer {marker}".encode()).call_action("status")
        _wait_until_merged(cluster, node_id=0)
        # Damaged blocks take the nodes through their error paths.
        data_path = cluster.directory / "node0/tree-data"
        with data_path.open("r+b") as file:
            file.write(marker.encode() * (data_path.stat().st_size // len(marker)))
        _wait_for_text(cluster.directory / "logs/node0.log", "unreadable")
        assert len(read_export(client, "cards")) == len(keys)
        assert marker not in json.dumps(client.get_status())
    token = _get_bearer(cluster, "writer").split()[1].decode()
    cluster.stop()

    for path in cluster.directory.glob("logs/*"):
        for secret in (marker, marker.encode().hex(), token):
            assert secret not in path.read_text(), path
    for path in cluster.directory.rglob("*"):
        assert stat.S_IMODE(path.stat().st_mode) & 0o077 == 0, path


def test_a_certificate_that_is_not_yet_valid_allows_a_restart(
    tmp_path: Path, silent_address: str
) -> None:
    """The units restart a server after every exit code but 2."""
    request = ["openssl", "req", "-x509", "-newkey", "ed25519", "-noenc", "-subj", "/CN=localhost"]
    dates = ["-not_before", "21000101000000Z", "-not_after", "21010101000000Z"]
    subprocess.run(
        [*request, *dates, "-keyout", "key.pem", "-out", "cert.pem"], cwd=tmp_path, check=True
    )
    (tmp_path / "ca.pem").write_text((tmp_path / "cert.pem").read_text())
    options = ("--id=0", "--coordinators", silent_address, "--credentials", tmp_path)
    assert "not yet valid" in run_buftree("gateway", *options, expected_exit_code=1).stderr
