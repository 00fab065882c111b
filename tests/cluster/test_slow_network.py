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

from bounded_cluster import open_bounded_cluster

_PROXY_BYTES_PER_SECOND = 100_000


class _SlowProxy(socketserver.ThreadingTCPServer):
    """Limits the bandwidth of each connection towards `target`."""

    daemon_threads = True

    def __init__(self, target: str) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self.target = target

    def finish_request(self, request, client_address) -> None:
        host, port = self.target.split(":")
        with contextlib.suppress(OSError), socket.create_connection((host, int(port))) as server:
            while True:
                source = select.select([request, server], [], [])[0][0]
                if not (data := source.recv(65536)):
                    return
                if source is server:
                    request.sendall(data)
                else:
                    time.sleep(len(data) / _PROXY_BYTES_PER_SECOND)
                    server.sendall(data)


@contextlib.contextmanager
def _insert_proxy(node_arguments: list[str]) -> Iterator[_SlowProxy]:
    """Appends the proxy's address to `node_arguments` as --advertise."""
    options = dict(argument.split("=") for argument in node_arguments if "=" in argument)
    with _SlowProxy(options["--listen"]) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        node_arguments.append(f"--advertise=127.0.0.1:{proxy.server_address[1]}")
        try:
            yield proxy
        finally:
            proxy.shutdown()


def test_batch_is_saved_over_slow_links(tmp_path: Path) -> None:
    generator = random.Random(1)
    rows = "".join(f"{generator.getrandbits(63)}\n" for _ in range(300_000))
    with open_bounded_cluster(tmp_path) as cluster, contextlib.ExitStack() as stack:
        cluster.run_command("cluster", "start", "--nodes=2")
        cluster.create_table("records")
        command_lines = cluster.read_command_lines()
        cluster.run_command("cluster", "stop")
        for name in ("node0", "node1"):
            stack.enter_context(_insert_proxy(command_lines[name]))
        cluster.launch_servers(command_lines)
        cluster.run_command("status", "--wait")
        cluster.run_command("submit", "records", "-", input_text="id\n1\n")
        process = cluster.try_command("submit", "records", "-", input_text=f"id\n{rows}")
        assert process
        assert process.returncode == 0, process.stderr
