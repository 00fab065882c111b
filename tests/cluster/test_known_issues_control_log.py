"""Open bugs after a loss of control log entries."""

import json
import shutil
from pathlib import Path

import pytest
from bounded_cluster import BoundedCluster, open_bounded_cluster


def _submit_without_nodes(
    cluster: BoundedCluster, command_lines: dict[str, list[str]], stopped_nodes: set[str], key: int
) -> int | None:
    """Returns the batch's sequence number, or None if the batch is not acknowledged."""
    cluster.launch_servers({k: v for k, v in command_lines.items() if k not in stopped_nodes})
    cluster.wait_for_status(
        lambda status: status["is_halted"] or status["available_host_count"] == 2
    )
    process = cluster.try_command("submit", "records", "-", "--json", input_text=f"id\n{key}\n")
    cluster.kill_servers()
    return json.loads(process.stdout)["sequence"] if process and process.returncode == 0 else None


@pytest.mark.xfail(
    reason="after etcd is restored from an old copy, the cluster reuses sequence numbers until a "
    "node starts that has seen a later entry",
    raises=AssertionError,
)
def test_restored_etcd_reuses_no_sequence_number(tmp_path: Path) -> None:
    with open_bounded_cluster(tmp_path) as cluster:
        cluster.run_command("cluster", "start", "--nodes=4", "--hosts=4")
        cluster.create_table("records")
        command_lines = cluster.read_command_lines()
        cluster.run_command("cluster", "stop")
        directories = list(cluster.directory.glob("coordinator?"))
        for directory in directories:
            shutil.copytree(directory, directory.with_suffix(".copy"))

        first_sequence = _submit_without_nodes(cluster, command_lines, {"node1", "node3"}, key=1)
        assert first_sequence is not None
        for directory in directories:
            shutil.rmtree(directory)
            directory.with_suffix(".copy").rename(directory)
        second_sequence = _submit_without_nodes(cluster, command_lines, {"node0", "node2"}, key=2)
        assert second_sequence != first_sequence, "two batches have the same sequence number"
