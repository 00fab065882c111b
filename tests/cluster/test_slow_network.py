"""Slow links between the servers."""

import contextlib
import random
import select
import socket
import socketserver
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from bounded_cluster import BoundedCluster, open_bounded_cluster

_PROXY_BYTES_PER_SECOND = 100_000


class _SlowProxy(socketserver.ThreadingTCPServer):
    """Limits the bandwidth towards `target` of the connections that come from `slow_address`.

    A connection's first bytes name its caller. An empty `slow_address` matches all callers.
    """

    daemon_threads = True

    def __init__(self, target: str, slow_address: str) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self.target = target
        self.slow_address = slow_address
        self.slow_byte_count = 0

    def finish_request(self, request, client_address) -> None:
        host, port = self.target.split(":")
        is_slow = None
        with contextlib.suppress(OSError), socket.create_connection((host, int(port))) as server:
            while True:
                source = select.select([request, server], [], [])[0][0]
                if not (data := source.recv(65536)):
                    return
                if source is server:
                    request.sendall(data)
                    continue
                if is_slow is None:
                    is_slow = self.slow_address.encode() in data
                if is_slow:
                    self.slow_byte_count += len(data)
                    time.sleep(len(data) / _PROXY_BYTES_PER_SECOND)
                server.sendall(data)


def _get_listen_address(arguments: list[str]) -> str:
    return dict(argument.split("=") for argument in arguments if "=" in argument)["--listen"]


@contextlib.contextmanager
def _insert_proxy(node_arguments: list[str], slow_address: str) -> Iterator[_SlowProxy]:
    """Appends the proxy's address to `node_arguments` as --advertise."""
    with _SlowProxy(_get_listen_address(node_arguments), slow_address) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        node_arguments.append(f"--advertise=127.0.0.1:{proxy.server_address[1]}")
        try:
            yield proxy
        finally:
            proxy.shutdown()


@contextlib.contextmanager
def _open_slow_cluster(
    directory: Path, slow_server: str | None = None
) -> Iterator[tuple[BoundedCluster, list[_SlowProxy]]]:
    """The links from `slow_server` to the nodes are slow, or those from all servers."""
    with open_bounded_cluster(directory) as cluster, contextlib.ExitStack() as stack:
        cluster.run_command("cluster", "start", "--nodes=2")
        cluster.create_table("records")
        command_lines = cluster.read_command_lines()
        cluster.run_command("cluster", "stop")
        slow_address = _get_listen_address(command_lines[slow_server]) if slow_server else ""
        proxies = [
            stack.enter_context(_insert_proxy(command_lines[name], slow_address))
            for name in ("node0", "node1")
        ]
        cluster.launch_servers(command_lines)
        cluster.run_command("status", "--wait")
        cluster.run_command("submit", "records", "-", input_text="id\n1\n")
        yield cluster, proxies


def _make_csv(row_count: int) -> str:
    generator = random.Random(1)
    return "id\n" + "".join(f"{generator.getrandbits(63)}\n" for _ in range(row_count))


def test_batch_is_saved_over_slow_links(tmp_path: Path) -> None:
    with _open_slow_cluster(tmp_path) as (cluster, _):
        process = cluster.try_command("submit", "records", "-", input_text=_make_csv(300_000))
        assert process
        assert process.returncode == 0, process.stderr


def test_batches_leave_the_only_gateway_with_slow_links(tmp_path: Path) -> None:
    row_count = 1_000_000
    path = tmp_path / "batch.csv"
    path.write_text(_make_csv(row_count))
    with _open_slow_cluster(tmp_path, "gateway0") as (cluster, proxies):
        # The uploads of one command alternate between the gateways.
        cluster.run_command("submit", "records", path, path)
        # Each node needs 8 bytes of each row.
        assert all(500_000 < proxy.slow_byte_count < 4 * row_count for proxy in proxies)
