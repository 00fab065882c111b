"""The coordinators' directories are restored from an old copy."""

import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pyarrow as pa
from local_cluster import BINARY, TIMEOUT_SECONDS, LocalCluster, wait_until

import buftree


@contextmanager
def _run_servers(
    cluster: LocalCluster, command_lines: dict[str, list[str]], stopped_nodes: set[str]
) -> Iterator[None]:
    children = []
    try:
        for name in command_lines.keys() - stopped_nodes:
            with (cluster.directory / "logs" / f"{name}.log").open("a") as log:
                command = [BINARY, *command_lines[name]]
                children.append(subprocess.Popen(command, stdout=log, stderr=log))
        yield
    finally:
        for child in children:
            child.kill()
            child.wait()
        cluster.kill_processes(cluster.find_pids())


def test_restored_etcd_reuses_no_sequence_number(tmp_path: Path) -> None:
    cluster = LocalCluster(tmp_path / "cluster")
    schema = pa.schema({"id": pa.int64()})

    def connect() -> buftree.Client:
        return buftree.connect(cluster.directory, retry_timeout=TIMEOUT_SECONDS)

    def is_submitted() -> bool:
        """Returns False for a refusal of the log, and repeats the batch after any other error."""
        errors: list[Exception] = []

        def has_outcome() -> bool:
            errors.clear()
            try:
                with buftree.connect(cluster.directory, retry_timeout=20) as client:
                    # An empty batch needs no replica, so the table's placement does not matter.
                    client.submit("records", schema.empty_table())
            except (buftree.RefusedError, buftree.UnknownOutcomeError) as error:
                errors.append(error)
            return not errors or "too few nodes have started" in str(errors[0])

        wait_until(has_outcome, lambda: errors)
        return not errors

    try:
        cluster.start(4, "--hosts=4")
        with connect() as client:
            client.create_table("records", schema, ["id"])
        command_lines = {
            f"{process['role']}{process['id']}": Path(f"/proc/{process['pid']}/cmdline")
            .read_text()
            .split("\0")[1:-1]
            for process in cluster.get_processes()
        }
        cluster.stop()
        # With node 2, half of the hosts are as old as the log. One more would verify it.
        directories = [*cluster.directory.glob("coordinator?"), cluster.directory / "node2"]
        for directory in directories:
            shutil.copytree(directory, directory.with_suffix(".copy"))

        # A cluster that was not restored serves without one host.
        with _run_servers(cluster, command_lines, {"node3"}):
            assert is_submitted()

        for directory in directories:
            shutil.rmtree(directory)
            directory.with_suffix(".copy").rename(directory)
        with _run_servers(cluster, command_lines, {"node0", "node1"}), connect() as client:
            assert not is_submitted()
            status = client.get_status()
            assert (status["is_log_unverified"], status["sequence"]) == (True, 0)
            registered_pids = {node["pid"] for node in status["processes"][2:4]}
            assert registered_pids <= set(cluster.find_pids())
        with _run_servers(cluster, command_lines, {"node0"}):
            cluster.wait_for_status(lambda status: status["is_halted"])
    finally:
        cluster.destroy()
        cluster.remove_data_directories()
