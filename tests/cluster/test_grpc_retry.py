"""A `retryPolicy` repeats a call whose replies were lost."""

import contextlib
import json
import select
import socket
import socketserver
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest
from local_cluster import LocalCluster, wait_until
from model import read_export
from plain_flight import FLIGHT_ERRORS, PlainClient
from pyarrow import flight

import buftree

_POLICY = {
    "maxAttempts": 5,
    "initialBackoff": "0.1s",
    "maxBackoff": "1s",
    "backoffMultiplier": 2,
    "retryableStatusCodes": ["UNAVAILABLE"],
}


class _Proxy(socketserver.ThreadingTCPServer):
    daemon_threads = True

    def __init__(self, target: str) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self.target = target
        self.drops_replies = False
        self.connections: list[socket.socket] = []

    def finish_request(self, request, client_address) -> None:
        host, port = self.target.split(":")
        self.connections.append(request)
        has_dropped = False
        with socket.create_connection((host, int(port))) as server, contextlib.suppress(OSError):
            while True:
                source = select.select([request, server], [], [])[0][0]
                if not (data := source.recv(65536)):
                    return
                has_dropped |= self.drops_replies
                if source is request:
                    server.sendall(data)
                elif not has_dropped:
                    request.sendall(data)

    def break_connections(self) -> None:
        self.drops_replies = False
        for connection in list(self.connections):
            connection.shutdown(socket.SHUT_RDWR)


@pytest.fixture
def proxy(cluster: LocalCluster) -> Iterator[_Proxy]:
    with _Proxy(cluster.get_gateway_addresses()[0]) as proxy:
        threading.Thread(target=proxy.serve_forever).start()
        yield proxy
        proxy.shutdown()


def _connect_with_retries(proxy: _Proxy) -> PlainClient:
    address = f"127.0.0.1:{proxy.server_address[1]}"
    config = json.dumps({"methodConfig": [{"name": [{}], "retryPolicy": _POLICY}]})
    plain = PlainClient(address)
    plain.client = flight.connect(
        f"grpc://{address}", generic_options=[("grpc.service_config", config)]
    )
    return plain


@pytest.mark.parametrize("has_session", [False, True])
def test_repeated_upload_is_applied_once(
    proxy: _Proxy, client: buftree.Client, table: str, has_session: bool
) -> None:
    rows = pa.table({"id": [7]})
    client.create_table(table, rows.schema, ["id"])
    plain = _connect_with_retries(proxy)
    attempt = plain.call_action("open_session", session=table)["attempt"]
    session = {"session": table, "attempt": attempt, "counter": 0} if has_session else {}

    proxy.drops_replies = True
    upload = plain.start_upload(rows, table=table, **session)
    upload.write_commit_marker()
    wait_until(lambda: len(read_export(client, table)) == 1, lambda: "the batch is not saved")
    deletion = client.submit(table, rows.append_column("op", [["delete"]]))
    proxy.break_connections()
    if has_session:
        assert upload.read_acknowledgement()["sequence"] < deletion.sequence
    else:
        with pytest.raises(FLIGHT_ERRORS, match="unknown: gRPC has repeated this call"):
            upload.read_acknowledgement()
    assert len(read_export(client, table)) == 0


@pytest.mark.parametrize("has_revision", [False, True])
def test_repeated_drop_keeps_the_next_table_of_that_name(
    proxy: _Proxy, client: buftree.Client, table: str, has_revision: bool
) -> None:
    rows = pa.table({"id": [7]})
    client.create_table(table, rows.schema, ["id"])
    plain = _connect_with_retries(proxy)
    revision = plain.call_action("get_revision")

    proxy.drops_replies = True
    with ThreadPoolExecutor(1) as executor:
        body = revision if has_revision else {}
        drop = executor.submit(plain.call_action, "drop_table", table=table, **body)
        wait_until(
            lambda: table not in [info.name for info in client.list_tables()], client.list_tables
        )
        client.create_table(table, rows.schema, ["id"])
        client.submit(table, rows)
        proxy.break_connections()
    assert len(read_export(client, table)) == 1
    with pytest.raises(FLIGHT_ERRORS, match="invalid:" if has_revision else "unknown: gRPC has"):
        drop.result()
