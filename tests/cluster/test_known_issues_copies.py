"""Open bugs of copied and restored directories."""

import shutil
from pathlib import Path

import pytest
from bounded_cluster import BoundedCluster, open_bounded_cluster


def _copy_coordinator_directories(cluster: BoundedCluster) -> None:
    cluster.run_command("cluster", "stop")
    for directory in list(cluster.directory.glob("coordinator?")):
        shutil.copytree(directory, directory.with_suffix(".copy"))


def _assert_restore_reuses_no_sequence_number(
    cluster: BoundedCluster, command_lines: dict[str, list[str]]
) -> None:
    """Nodes 0 and 3 run only before the restore, and nodes 1 and 2 only after it."""

    def submit_without_nodes(stopped_nodes: set[str]) -> str:
        names = command_lines.keys() - stopped_nodes
        cluster.launch_servers({name: command_lines[name] for name in names})
        arguments = ("submit", "records", "-", "--retry-timeout=40s")
        process = cluster.try_command(*arguments, input_text="id\n")
        cluster.kill_servers()
        return process.stdout if process else ""

    assert '"sequence":1' in submit_without_nodes({"node1", "node2"})
    for directory in list(cluster.directory.glob("coordinator?")):
        shutil.rmtree(directory)
        directory.with_suffix(".copy").rename(directory)
    assert '"sequence":1' not in submit_without_nodes({"node0", "node3"}), "issued twice"


@pytest.mark.xfail(
    reason="coordinator directories from before the upgrade do not count as restored",
    raises=AssertionError,
)
def test_restored_release_directories_reuse_no_sequence_number(tmp_path: Path) -> None:
    with open_bounded_cluster(tmp_path, 150) as cluster:
        cluster.run_command("cluster", "start", "--nodes=4", "--hosts=4")
        cluster.create_table("records")
        command_lines = cluster.read_command_lines()
        _copy_coordinator_directories(cluster)
        # Version 0.2.0 did not write it.
        for path in list(cluster.directory.glob("coordinator?.copy/INODE")):
            path.unlink()
        _assert_restore_reuses_no_sequence_number(cluster, command_lines)


@pytest.mark.xfail(
    reason="a restored control log awaits no node whose drain was cancelled after the copy",
    raises=AssertionError,
)
def test_log_from_during_a_drain_reuses_no_sequence_number(tmp_path: Path) -> None:
    with open_bounded_cluster(tmp_path, 150) as cluster:
        cluster.run_command("cluster", "start", "--nodes=4", "--hosts=4")
        cluster.create_table("records")
        command_lines = cluster.read_command_lines()
        cluster.run_command("drain-node", 3)
        _copy_coordinator_directories(cluster)
        names = command_lines.keys() - {"node1", "node2"}
        cluster.launch_servers({name: command_lines[name] for name in names})
        cluster.run_command("drain-node", 3, "--cancel", "--retry-timeout=40s")
        cluster.kill_servers()
        _assert_restore_reuses_no_sequence_number(cluster, command_lines)
