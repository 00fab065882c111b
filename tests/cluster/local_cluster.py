"""Runs the buftree binary, and controls the processes of a local cluster."""

import contextlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

import pytest

import buftree

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("BUFTREE_BINARY", REPOSITORY / "build/release/buftree")).resolve()
MIB = 1 << 20
# Only a hang reaches this, also on two slow cores.
TIMEOUT_SECONDS = int(os.environ.get("BUFTREE_TEST_TIMEOUT_SECONDS", "300"))
# For a test of measurements that a takeover resets. It delays the cluster's start by as long.
NO_TAKEOVER_OPTION = "--takeover-timeout=10s"

with_and_without_routing = pytest.mark.parametrize("routing", ["direct", "routed"])

# etcd, a Go program, says "panic: runtime error:" on a database that a test has damaged.
_SANITIZER_REPORT = re.compile(r"(?:ERROR|WARNING): \w+Sanitizer|(?<!panic: )runtime error:")
_LOG_TAIL_LINE_COUNT = 25


def run_buftree(
    *arguments: object, cluster: object = None, expected_exit_code: int = 0
) -> subprocess.CompletedProcess[str]:
    environment = {name: value for name, value in os.environ.items() if name != "BUFTREE_CLUSTER"}
    if cluster is not None:
        environment["BUFTREE_CLUSTER"] = str(cluster)
    process = subprocess.run(
        [BINARY, *map(str, arguments)],
        env=environment,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        errors="replace",
        timeout=TIMEOUT_SECONDS,
    )
    assert process.returncode == expected_exit_code, (
        f"{arguments} exited with {process.returncode}, not {expected_exit_code}:\n"
        f"{process.stdout[-4000:]}\n{process.stderr[-4000:]}"
    )
    return process


def parse_json_lines(text: str) -> list[dict[str, Any]]:
    return [json.loads(line) for line in text.splitlines()]


def wait_until(condition: Callable[[], object], describe_state: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"timeout in the state {describe_state()}"
        time.sleep(0.2)


@contextlib.contextmanager
def reserve_address() -> Iterator[str]:
    """Yields a loopback address that refuses connections until a server listens on it.

    The kernel assigns a bound port to no other socket, but lets a server with SO_REUSEADDR bind it.
    """
    with socket.socket() as holder:
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{holder.getsockname()[1]}"


class ProcessHandle:
    """The process that has `pid` now. After its exit, another process or a thread may get `pid`."""

    def __init__(self, pid: int) -> None:
        self.pid = pid
        stat = _read_stat(pid)
        self._start_time = stat and stat.start_time

    def __repr__(self) -> str:
        return f"pid {self.pid}"

    def is_running(self) -> bool:
        """A zombie has an empty command line."""
        return bool(_read_command_line(self.pid)) and not self.has_closed_files()

    def has_closed_files(self) -> bool:
        """A process loses its command line before its last thread frees its ports and locks."""
        stat = _read_stat(self.pid)
        if stat is None or stat.start_time != self._start_time:
            return True
        return stat.state == "Z" and stat.thread_count == 1


def wait_for_exits(processes: list[ProcessHandle]) -> None:
    def find_remaining() -> list[ProcessHandle]:
        return [process for process in processes if not process.has_closed_files()]

    wait_until(lambda: not find_remaining(), find_remaining)


class _Stat(NamedTuple):
    state: str
    thread_count: int
    start_time: int


def _read_stat(pid: int) -> _Stat | None:
    try:
        fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
    except OSError:
        return None
    return _Stat(fields[0].decode(), thread_count=int(fields[17]), start_time=int(fields[19]))


def _read_command_line(pid: int) -> bytes:
    try:
        return Path(f"/proc/{pid}/cmdline").read_bytes()
    except OSError:
        return b""


class LocalCluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._expected_processes: list[ProcessHandle] = []

    def start(self, node_count: int, *options: object) -> None:
        run_buftree("cluster", "start", "--dir", self.directory, "--nodes", node_count, *options)
        self.record_pids()

    def initialize(self) -> None:
        """Starts a new cluster after `remove_data_directories`."""
        run_buftree("cluster", "init", "--dir", self.directory)

    def restart(self, *options: object) -> str:
        """Returns the output of a rolling restart."""
        self._expected_processes.clear()
        output = run_buftree("cluster", "restart", "--dir", self.directory, *options).stdout
        self.record_pids()
        return output

    def stop(self) -> None:
        self._expected_processes.clear()
        run_buftree("cluster", "stop", "--dir", self.directory)

    def destroy(self) -> None:
        """Leaves no process running, even if `cluster stop` fails."""
        try:
            if self.find_pids():
                self.stop()
        finally:
            self.kill_processes(self.find_pids())

    def remove_data_directories(self) -> None:
        """Keeps the logs."""
        for path in [*self.directory.glob("node*"), *self.directory.glob("coordinator*")]:
            shutil.rmtree(path, ignore_errors=True)

    def run(
        self, *arguments: object, expected_exit_code: int = 0
    ) -> subprocess.CompletedProcess[str]:
        return run_buftree(
            *arguments, cluster=self.directory, expected_exit_code=expected_exit_code
        )

    def get_status(self) -> dict[str, Any]:
        with buftree.connect(self.directory) as client:
            return client.get_status()

    def wait_for_status(self, condition: Callable[[dict[str, Any]], object]) -> dict[str, Any]:
        """Returns the first status that satisfies `condition`."""
        status: dict[str, Any] = {}

        def read_status() -> object:
            nonlocal status
            status = self.get_status()
            return condition(status)

        wait_until(read_status, lambda: status)
        return status

    def get_processes(self, role: str | None = None) -> list[dict[str, Any]]:
        """Waits for the pids: after a takeover, a coordinator's is 0 until it has reported."""
        processes: list[dict[str, Any]] = []

        def read_processes() -> bool:
            all_processes = self.get_status()["processes"]
            processes[:] = [item for item in all_processes if role in (None, item["role"])]
            return all(process["pid"] for process in processes)

        wait_until(read_processes, lambda: processes)
        return processes

    def get_gateway_addresses(self) -> list[str]:
        return [gateway["address"] for gateway in self.get_processes("gateway")]

    def get_node_counters(self, name: str) -> list[int]:
        """Waits for the reports that a newly active coordinator does not have yet."""
        counters: list[dict[str, int]] = []

        def read_counters() -> bool:
            counters[:] = [node["counters"] for node in self.get_processes("node")]
            return all(counters)

        wait_until(read_counters, lambda: counters)
        return [node_counters[name] for node_counters in counters]

    def find_pids(self, name_prefix: str = "") -> list[int]:
        """Returns the processes, etcd included, that have a path in this cluster as an argument."""
        prefix = os.fsencode(f"{self.directory}/{name_prefix}")
        pids = (int(name) for name in os.listdir("/proc") if name.isdecimal())
        return [pid for pid in pids if prefix in _read_command_line(pid)]

    def expect_exits(self, pids: list[int]) -> None:
        self._expected_processes = [
            process for process in self._expected_processes if process.pid not in pids
        ]

    def kill_processes(self, pids: list[int]) -> None:
        self.expect_exits(pids)
        processes = list(map(ProcessHandle, pids))
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        wait_for_exits(processes)

    @contextlib.contextmanager
    def pause_process(self, pid: int) -> Iterator[None]:
        os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(pid, signal.SIGCONT)

    def commit_etcd_database(self, coordinator_id: int) -> None:
        """Pauses all coordinators, and has the member of `coordinator_id` commit its database.

        Otherwise a kill could leave the newest head in etcd's log, or in pages that it never reads.
        """
        coordinators = self.get_processes("coordinator")
        for coordinator in coordinators:
            os.kill(coordinator["pid"], signal.SIGSTOP)
        host, port = coordinators[coordinator_id]["address"].split(":")
        options = [f"--endpoints={host}:{int(port) + 1}", f"--command-timeout={TIMEOUT_SECONDS}s"]
        snapshot_path = self.directory.parent / "snapshot.db"
        # The write follows every append that was in flight. Taking a snapshot commits.
        for arguments in (["put", "/barrier", ""], ["snapshot", "save", str(snapshot_path)]):
            command = ["etcdctl", *options, *arguments]
            # The server fails a request during an election.
            wait_until(
                lambda command=command: (
                    subprocess.run(command, capture_output=True).returncode == 0
                ),
                lambda command=command: command,
            )

    def assert_healthy(self) -> None:
        """Fails if a process has exited by itself or has logged a sanitizer report."""
        for name, text in self._read_logs().items():
            if match := _SANITIZER_REPORT.search(text):
                raise AssertionError(f"{name}: {text[match.start() :][:8000]}")
        exited_pids = [item.pid for item in self._expected_processes if not item.is_running()]
        assert not exited_pids, f"the processes {exited_pids} have exited"

    def format_log_tails(self) -> str:
        return "\n".join(
            "\n".join([f"==> {name} <==", *text.splitlines()[-_LOG_TAIL_LINE_COUNT:]])
            for name, text in self._read_logs().items()
        )

    def record_pids(self) -> None:
        self._expected_processes = [ProcessHandle(item["pid"]) for item in self.get_processes()]

    def _read_logs(self) -> dict[str, str]:
        paths = sorted(self.directory.glob("logs/*"))
        return {path.name: path.read_text(errors="replace") for path in paths}
