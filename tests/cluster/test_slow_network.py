"""Slow links between the servers."""

import contextlib
import json
import random
import select
import socket
import socketserver
import struct
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from bounded_cluster import BoundedCluster, open_bounded_cluster

_PROXY_BYTES_PER_SECOND = 100_000
_NETLINK_SOCK_DIAG = 4
_SOCK_DIAG_BY_FAMILY = 20
_NLM_F_REQUEST = 1


def _find_peer_inode(connection: socket.socket) -> int:
    """Returns the inode of the socket at the other end of a loopback connection; see sock_diag(7).

    /proc/net/tcp lists the whole machine's sockets, which can take longer than a handshake may.
    """
    (host, port), (peer_host, peer_port) = connection.getsockname(), connection.getpeername()
    addresses = socket.inet_aton(peer_host), socket.inet_aton(host)
    # An inet_diag_req_v2 for any state, interface and cookie.
    request = struct.pack(
        "!BB2xiHH16s16s4xq", socket.AF_INET, socket.IPPROTO_TCP, -1, peer_port, port, *addresses, -1
    )
    header = struct.pack("=IHH8x", 16 + len(request), _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, _NETLINK_SOCK_DIAG) as netlink:
        netlink.send(header + request)
        reply = netlink.recv(4096)
    if struct.unpack_from("=4xH", reply) != (_SOCK_DIAG_BY_FAMILY,):
        raise ConnectionError(f"no socket has the port {peer_port}")
    inode: int = struct.unpack_from("=84xI", reply)[0]
    return inode


def _has_socket(pid: int, inode: int) -> bool:
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if str(path.readlink()) == f"socket:[{inode}]":
                return True
    return False


class _SlowProxy(socketserver.ThreadingTCPServer):
    """Limits the bandwidth towards `target` of each connection from one of `slow_pids`."""

    daemon_threads = True

    def __init__(self, target: str) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self.target = target
        self.slow_pids: list[int] = []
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
                if is_slow is None and self.slow_pids:
                    inode = _find_peer_inode(request)
                    is_slow = any(_has_socket(pid, inode) for pid in self.slow_pids)
                if is_slow:
                    self.slow_byte_count += len(data)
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


@contextlib.contextmanager
def _open_slow_cluster(
    directory: Path, gateway_id: int | None = None
) -> Iterator[tuple[BoundedCluster, list[_SlowProxy]]]:
    """The links to the nodes are slow from the gateway `gateway_id`, or from all gateways."""
    with open_bounded_cluster(directory) as cluster, contextlib.ExitStack() as stack:
        cluster.run_command("cluster", "start", "--nodes=2")
        cluster.create_table("records")
        command_lines = cluster.read_command_lines()
        cluster.run_command("cluster", "stop")
        proxies = [
            stack.enter_context(_insert_proxy(command_lines[name])) for name in ("node0", "node1")
        ]
        cluster.launch_servers(command_lines)
        status = json.loads(cluster.run_command("status", "--wait", "--json"))
        for proxy in proxies:
            proxy.slow_pids = [
                process["pid"]
                for process in status["processes"]
                if process["role"] == "gateway" and gateway_id in (None, process["id"])
            ]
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
    with _open_slow_cluster(tmp_path, gateway_id=0) as (cluster, proxies):
        # The uploads of one command alternate between the gateways.
        cluster.run_command("submit", "records", path, path)
        # Each node needs 8 bytes of each row.
        for proxy in proxies:
            assert 500_000 < proxy.slow_byte_count < 4 * row_count
