"""A cluster whose coordinator directories are copied, and later restored from that copy."""

import contextlib
import enum
import json
import shutil
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from bounded_cluster import BoundedCluster, open_bounded_cluster


def clear_directory(directory: Path) -> None:
    shutil.rmtree(directory)
    directory.mkdir()


class Refusal(enum.Enum):
    """The values are parts of the error messages."""

    UNVERIFIED = "too few nodes have started"
    HALTED = "halted because etcd has lost control log entries"


class RestoreScenario:
    def __init__(self, cluster: BoundedCluster, table: str) -> None:
        """`cluster` is running, and `table` has one integer column, `id`."""
        self.cluster = cluster
        self._table = table
        self._command_lines = cluster.read_command_lines()
        self.directories = sorted(cluster.directory.glob("coordinator?"))

    def launch_servers(self, node_ids: set[int], survivor_id: int | None = None) -> None:
        """Also launches all coordinators and gateways, and waits until the nodes with a nonempty
        directory have registered. Coordinator `survivor_id` gets --etcd-sole-survivor.
        """
        awaited_ids = {item for item in node_ids if any(self.get_node_directory(item).iterdir())}
        stopped_nodes = {f"node{node_id}" for node_id in set(range(4)) - node_ids}
        names = self._command_lines.keys() - stopped_nodes
        command_lines = {name: list(self._command_lines[name]) for name in names}
        if survivor_id is not None:
            command_lines[f"coordinator{survivor_id}"].append("--etcd-sole-survivor")
        self.cluster.launch_servers(command_lines)
        pids = self.cluster.get_launched_pids()

        def have_nodes_registered(status: dict[str, Any]) -> bool:
            nodes = [item for item in status["processes"] if item["role"] == "node"]
            registered_ids = {node["id"] for node in nodes if node["pid"] in pids}
            return status["is_halted"] or registered_ids >= awaited_ids

        self.cluster.wait_for_status(have_nodes_registered)

    def get_node_directory(self, node_id: int) -> Path:
        return self.cluster.directory / f"node{node_id}"

    def copy_directories(self) -> None:
        for directory in self.directories:
            shutil.copytree(directory, directory.with_suffix(".copy"))

    def restore_directories(self, is_in_place: bool = False) -> None:
        for directory in self.directories:
            if not is_in_place:
                shutil.rmtree(directory)
            shutil.copytree(directory.with_suffix(".copy"), directory, dirs_exist_ok=True)
            shutil.rmtree(directory.with_suffix(".copy"))

    def submit_batch(self, retry_seconds: int = 5) -> int | Refusal:
        """Returns the sequence number, or why the control log is refused."""
        while True:
            # An empty batch needs no replica, so the table's placement does not matter.
            arguments = ("submit", self._table, "-", f"--retry-timeout={retry_seconds}s")
            process = self.cluster.try_command(*arguments, input_text="id\n")
            assert process
            if process.returncode == 0:
                return json.loads(process.stdout)["sequence"]
            for refusal in Refusal:
                if refusal.value in process.stderr:
                    return refusal
            self.cluster.sleep_before_retry()

    def wait_for_commit(self) -> int:
        while (sequence := self.submit_batch()) is Refusal.UNVERIFIED:
            self.cluster.sleep_before_retry()
        assert isinstance(sequence, int), "a current log was halted"
        return sequence

    def stop_with_all_nodes_up(self) -> None:
        self.cluster.wait_for_status(
            lambda status: all(node["state"] == "up" for node in status["processes"][:4])
        )
        self.cluster.run_command("cluster", "stop")

    def commit_on_nodes(self, node_ids: set[int], drained_ids: Iterable[int] = ()) -> None:
        """Cancels the drains of `drained_ids` first."""
        self.launch_servers(node_ids)
        for node_id in drained_ids:
            self.cluster.run_command("drain-node", node_id, "--cancel", "--retry-timeout=40s")
        self.wait_for_commit()
        self.cluster.kill_servers()

    def assert_refusal_on_nodes(self, node_ids: set[int], refusal: Refusal) -> None:
        self.launch_servers(node_ids)
        outcome = self.submit_batch(retry_seconds=40)
        assert outcome is refusal, outcome
        output_directory = self.cluster.directory.with_name("export")
        options = ("--output", output_directory, "--retry-timeout=5s")
        export = self.cluster.try_command("export", self._table, *options)
        assert export
        assert export.returncode != 0, "an old table was exported"
        assert refusal.value in export.stderr, export
        self.cluster.kill_servers()


@contextlib.contextmanager
def open_restore_scenario(parent_directory: Path) -> Iterator[RestoreScenario]:
    with open_bounded_cluster(parent_directory, timeout_seconds=600) as cluster:
        cluster.run_command("cluster", "start", "--nodes=4", "--hosts=4", "--timeout=300s")
        cluster.create_table("records")
        yield RestoreScenario(cluster, "records")
