"""A local cluster with a load generator, and the controls that faults need."""

import contextlib
import json
import os
import signal
import subprocess
import threading
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from disk_faults import preload_shim
from load_generator import LoadGenerator
from local_cluster import BINARY, MIB, TIMEOUT_SECONDS, LocalCluster, run_buftree, wait_until

import buftree

_DEFAULT_OPTIONS = {
    "--memory": "64MiB",
    "--gateways": 3,
    "--flush-interval": "2s",
    "--result-deadline": "2s",
}
# A few megabytes of traffic then stripe a range, and a few more unstripe it.
STRIPING_OPTIONS = (
    "--round-bytes-per-node=512KiB",
    "--cooling-bytes-per-node=1MiB",
    "--history-retention=3s",
)
_REPAIR_COUNTERS = (
    "underreplicated_shard_count",
    "underreplicated_segment_count",
    "unreachable_shard_count",
)
_PROGRESS_BATCH_COUNT = 30
_MIN_STORED_BYTES = 8 * MIB


@dataclass(frozen=True)
class Process:
    role: str
    id: int
    host: str
    state: str
    pid: int
    directory: Path

    def __str__(self) -> str:
        return f"{self.role}{self.id}"


class ClusterUnderTest:
    def __init__(self, cluster: LocalCluster, node_count: int, load: LoadGenerator) -> None:
        self.load = load
        self.context = load.context
        self._cluster = cluster
        self._node_count = node_count
        self._command_lines: dict[Path, list[str]] = {}  # by data directory

    def get_status(self) -> dict[str, Any]:
        return self._cluster.get_status()

    def list_processes(self, *roles: str) -> list[Process]:
        """Lists the processes of `roles`, or of all. The role "etcd" is a coordinator's child."""
        processes = []
        for item in self._cluster.get_processes():
            fields = (item[name] for name in ("role", "id", "host", "state", "pid"))
            role, process_id, host, state, pid = fields
            directory = Path(item["data_directory"])
            processes.append(Process(role, process_id, host, state, pid, directory))
            if role == "coordinator":
                for etcd_pid in _list_child_pids(pid):
                    processes.append(Process("etcd", process_id, host, "up", etcd_pid, directory))
        return [process for process in processes if not roles or process.role in roles]

    def kill_processes(self, processes: Sequence[Process]) -> None:
        self._cluster.kill_processes([process.pid for process in processes])

    def kill_directory_owners(self, processes: Sequence[Process]) -> None:
        """Kills whatever now runs on the directories of `processes`, etcd included.

        Needs no `status`, and saves the command lines for `launch_processes`.
        """
        directories = {process.directory for process in processes}
        while pids := self._find_directory_owners(directories):
            self._cluster.kill_processes(pids)

    def _find_directory_owners(self, directories: set[Path]) -> list[int]:
        pids = []
        for pid in self._cluster.find_pids():
            with contextlib.suppress(OSError):
                arguments = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1]
                for directory in directories:
                    if f"--dir={directory}" in arguments:
                        self._command_lines[directory] = arguments
                        pids.append(pid)
                    elif any(f"{directory}/" in argument for argument in arguments):
                        pids.append(pid)
        return pids

    def launch_processes(self, processes: Sequence[Process], *options: str) -> None:
        """Starts only `processes`, which `kill_directory_owners` has killed. Does not wait."""
        for process in processes:
            command = [*self._command_lines[process.directory], *options]
            with self._get_log_path(process).open("ab") as log:
                child = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
            threading.Thread(target=child.wait, daemon=True).start()

    def commit_etcd_database(self, coordinator: Process) -> None:
        self._cluster.commit_etcd_database(coordinator.id)

    def count_log_messages(self, process: Process, message: str) -> int:
        return self._get_log_path(process).read_text(errors="replace").count(message)

    def _get_log_path(self, process: Process) -> Path:
        return self._cluster.directory / "logs" / f"{process}.log"

    @contextlib.contextmanager
    def pause_processes(self, processes: Sequence[Process]) -> Iterator[None]:
        _send_signal(processes, signal.SIGSTOP)
        try:
            yield
        finally:
            _send_signal(processes, signal.SIGCONT)

    def restart_processes(self, *options: object) -> None:
        """Fails if a process has exited that no fault killed."""
        self._cluster.assert_healthy()
        self._cluster.start(self._node_count, *options)

    def restart_with_slow_disk(self, node: Process) -> Process:
        """Does not wait until the cluster is ready, because the node may never catch up.

        The caps also apply to all later starts, until `restart_processes` removes them.
        """
        self.kill_processes([node])
        options = ["--disk-bandwidth=4MiB", "--disk-iops=40", "--timeout=2s"]
        command = [str(BINARY), "cluster", "start", f"--dir={self._cluster.directory}", *options]
        subprocess.run(command, capture_output=True, check=False)
        wait_until(lambda: self.list_processes("node")[node.id].pid != node.pid, self.get_status)
        return self.list_processes("node")[node.id]

    def recover_control_state(self) -> dict[str, Any]:
        """Nodes and gateways exit when they learn of it, and the command restarts them."""
        self._cluster.expect_exits(self._cluster.find_pids())
        process = run_buftree("cluster", "recover", "--dir", self._cluster.directory, "--json")
        self.restart_processes()
        return dict(json.loads(process.stdout))

    def drain_node(self, node: Process) -> None:
        self._cluster.run("drain-node", node.id)

    def run_rolling_restart(self) -> None:
        self._cluster.assert_healthy()
        self._cluster.restart()

    def wait_for_activity(self, name: str, timeout_seconds: float) -> bool:
        """Polls often, because a change of the layout can be over within a second."""
        deadline = time.monotonic() + timeout_seconds
        while name not in self.context.activities:
            if time.monotonic() > deadline:
                return False
            time.sleep(0.005)
        return True

    def get_node_counters(self, name: str) -> list[int]:
        return self._cluster.get_node_counters(name)

    def has_data_on_every_node(self) -> bool:
        """Implies that ranges have been flushed, split and moved."""
        return min(self._cluster.get_node_counters("stored_bytes")) >= _MIN_STORED_BYTES

    def wait_for_data(self) -> None:
        wait_until(self.has_data_on_every_node, self.get_status)

    def is_fully_replicated(self) -> bool:
        status = self.get_status()
        return not any(status[name] for name in _REPAIR_COUNTERS)

    def wait_until_healthy(self) -> None:
        """Unlike `wait_for_repair`, also waits until every coordinator votes in etcd."""
        self._cluster.run("status", "--wait", f"--timeout={TIMEOUT_SECONDS * 9 // 10}s")

    def wait_until_down(self, processes: Sequence[Process]) -> None:
        """Waits until `status` reports exactly `processes` as not up."""
        self._wait_for_status(processes, zero_counters=())

    def wait_for_repair(self, down_processes: Sequence[Process] = ()) -> None:
        """Waits until exactly `down_processes` are not up, and all data has all its copies."""
        self._wait_for_status(down_processes, _REPAIR_COUNTERS)

    def _wait_for_status(
        self, down_processes: Sequence[Process], zero_counters: Sequence[str]
    ) -> None:
        expected = {(item.role, item.id) for item in down_processes if item.role != "etcd"}

        def has_expected_status() -> bool:
            self._cluster.assert_healthy()
            try:
                status = self.get_status()
            except buftree.BuftreeError:
                return False
            down = {
                (process["role"], process["id"])
                for process in status["processes"]
                if process["state"] in ("down", "joining")
            }
            return down == expected and not any(status[name] for name in zero_counters)

        wait_until(has_expected_status, self.get_status)

    def wait_for_commits(self) -> None:
        sequence = self.context.max_sequence + _PROGRESS_BATCH_COUNT
        wait_until(lambda: self.context.max_sequence >= sequence, self.get_status)

    def wait_for_progress(self) -> None:
        """Waits until new batches are saved and the result of one has arrived."""
        context = self.context
        sequence = context.max_sequence + _PROGRESS_BATCH_COUNT

        def has_progressed() -> bool:
            self._cluster.assert_healthy()
            return context.max_result_sequence >= sequence

        wait_until(has_progressed, lambda: (f"no result from {sequence} on", self.get_status()))


def _list_child_pids(parent_pid: int) -> list[int]:
    pids = []
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            if int(path.read_text().rpartition(")")[2].split()[1]) == parent_pid:
                pids.append(int(path.parent.name))
    return pids


def _send_signal(processes: Sequence[Process], signal_number: int) -> None:
    for process in processes:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process.pid, signal_number)


@contextlib.contextmanager
def run_checked_cluster(
    directory: Path, node_count: int, *options: object, seed: int = 0
) -> Iterator[ClusterUnderTest]:
    """Checks the history at the end. Leaves the history and the server logs in `directory`."""
    cluster = LocalCluster(directory / "cluster")
    directory.mkdir(parents=True, exist_ok=True)
    defaults = [
        f"{name}={value}" for name, value in _DEFAULT_OPTIONS.items() if name not in options
    ]
    with contextlib.ExitStack() as stack:
        stack.enter_context(preload_shim(directory))
        stack.callback(cluster.remove_data_directories)
        stack.callback(cluster.destroy)
        try:
            cluster.start(node_count, *defaults, *options)
            clients = cluster.directory / "credentials/clients" if "--secure" in options else None
            addresses = cluster.get_gateway_addresses()
            load = LoadGenerator(addresses, directory / "load", BINARY, seed, clients)
            stack.callback(load.abort)
            yield ClusterUnderTest(cluster, node_count, load)
            report = load.finish_and_check()
            print(report.format())
            assert not report.violations, report.format()
            cluster.assert_healthy()
        except Exception as error:
            error.add_note(f"The history and logs are in {directory}\n{cluster.format_log_tails()}")
            raise
