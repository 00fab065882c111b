"""A cluster whose coordinator directories are copied, and later restored from that copy."""

import contextlib
import json
import shutil
from collections.abc import Iterator
from pathlib import Path

from bounded_cluster import BoundedCluster, open_bounded_cluster


class RestoreScenario:
    def __init__(self, cluster: BoundedCluster) -> None:
        self.cluster = cluster
        cluster.run_command("cluster", "start", "--nodes=4", "--hosts=4", "--timeout=300s")
        cluster.create_table("records")
        self._command_lines = cluster.read_command_lines()
        self.directories = sorted(cluster.directory.glob("coordinator?"))

    def launch_servers(self, node_ids: set[int]) -> None:
        """Also launches all coordinators and gateways."""
        stopped_nodes = {f"node{node_id}" for node_id in set(range(4)) - node_ids}
        names = self._command_lines.keys() - stopped_nodes
        self.cluster.launch_servers({name: self._command_lines[name] for name in names})

    def copy_directories(self) -> None:
        for directory in self.directories:
            shutil.copytree(directory, directory.with_suffix(".copy"))

    def restore_directories(self, is_in_place: bool = False) -> None:
        for directory in self.directories:
            if not is_in_place:
                shutil.rmtree(directory)
            shutil.copytree(directory.with_suffix(".copy"), directory, dirs_exist_ok=True)
            shutil.rmtree(directory.with_suffix(".copy"))

    def submit_batch(self) -> int | None:
        """Returns the sequence number, or None if the control log is refused as unverified."""
        while True:
            # An empty batch needs no replica, so the table's placement does not matter.
            arguments = ("submit", "records", "-", "--retry-timeout=5s")
            process = self.cluster.try_command(*arguments, input_text="id\n")
            assert process
            if process.returncode == 0:
                return json.loads(process.stdout)["sequence"]
            if "too few nodes have started" in process.stderr:
                return None
            self.cluster.sleep_before_retry()

    def wait_for_commit(self) -> None:
        while self.submit_batch() is None:
            self.cluster.sleep_before_retry()

    def stop_with_all_nodes_up(self) -> None:
        self.cluster.wait_for_status(
            lambda status: all(node["state"] == "up" for node in status["processes"][:4])
        )
        self.cluster.kill_servers()

    def commit_on_nodes(self, node_ids: set[int]) -> None:
        self.launch_servers(node_ids)
        self.wait_for_commit()
        self.cluster.kill_servers()

    def assert_refusal_on_nodes(self, node_ids: set[int]) -> None:
        self.launch_servers(node_ids)
        assert self.submit_batch() is None, "a sequence number was issued twice"
        self.cluster.kill_servers()


@contextlib.contextmanager
def open_restore_scenario(
    parent_directory: Path, timeout_seconds: float = 600
) -> Iterator[RestoreScenario]:
    with open_bounded_cluster(parent_directory, timeout_seconds) as cluster:
        yield RestoreScenario(cluster)
