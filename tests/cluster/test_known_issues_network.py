"""Open bugs during network partitions."""

import contextlib
import select
import socket
import socketserver
import threading
from collections.abc import Iterator
from pathlib import Path

import pytest
from bounded_cluster import BoundedCluster, open_bounded_cluster

_REFUSED_EXIT_CODE = 3
# Four times the default --node-timeout.
_REFUSAL_TIMEOUT_SECONDS = 12
_SUBMIT_ARGUMENTS = ("submit", "records", "-", "--retry-timeout=1s")


class _OneWayProxy(socketserver.ThreadingTCPServer):
    """Stops forwarding towards `target` once `is_partitioned` is set."""

    daemon_threads = True

    def __init__(self, target: str) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self.target = target
        self.is_partitioned = False

    def finish_request(self, request, client_address) -> None:
        host, port = self.target.split(":")
        with contextlib.suppress(OSError), socket.create_connection((host, int(port))) as server:
            while True:
                source = select.select([request, server], [], [])[0][0]
                if not (data := source.recv(65536)):
                    return
                if source is server:
                    request.sendall(data)
                elif not self.is_partitioned:
                    server.sendall(data)


@contextlib.contextmanager
def _insert_proxy(node_arguments: list[str]) -> Iterator[_OneWayProxy]:
    """Appends the proxy's address to `node_arguments` as --advertise."""
    options = dict(argument.split("=") for argument in node_arguments if "=" in argument)
    with _OneWayProxy(options["--listen"]) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        node_arguments.append(f"--advertise=127.0.0.1:{proxy.server_address[1]}")
        try:
            yield proxy
        finally:
            proxy.shutdown()


@contextlib.contextmanager
def _open_partitioned_cluster(directory: Path) -> Iterator[BoundedCluster]:
    """Two of its three nodes receive only on the connections that they open themselves."""
    with open_bounded_cluster(directory) as cluster, contextlib.ExitStack() as stack:
        cluster.run_command("cluster", "start", "--nodes=3")
        cluster.create_table("records")
        command_lines = cluster.read_command_lines()
        cluster.run_command("cluster", "stop")
        names = ("node1", "node2")
        proxies = [stack.enter_context(_insert_proxy(command_lines[name])) for name in names]
        cluster.launch_servers(command_lines)
        cluster.run_command("status", "--wait")
        cluster.run_command("submit", "records", "-", input_text="id\n1\n")
        for proxy in proxies:
            proxy.is_partitioned = True
        yield cluster


@pytest.mark.xfail(
    reason="in a one-way partition, a batch is refused only after a timeout of 20 s",
    raises=AssertionError,
)
def test_batch_is_refused_without_a_long_timeout(tmp_path: Path) -> None:
    with _open_partitioned_cluster(tmp_path) as cluster:
        process = cluster.try_command(
            *_SUBMIT_ARGUMENTS, input_text="id\n2\n", timeout_seconds=_REFUSAL_TIMEOUT_SECONDS
        )
        assert process, f"no answer within {_REFUSAL_TIMEOUT_SECONDS} s"
        assert process.returncode == _REFUSED_EXIT_CODE
