"""A node starts on an empty directory while its real one holds the last copy."""

import contextlib
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import bulk_data
import numpy as np
from local_cluster import LocalCluster, wait_until
from model import read_export

import buftree


@contextlib.contextmanager
def _run_process(arguments: list[str], log_path: Path) -> Iterator[None]:
    with log_path.open("w") as log, subprocess.Popen(arguments, stdout=log, stderr=log) as process:
        try:
            yield
        finally:
            process.kill()


def test_directory_with_the_last_copy_is_used_again(
    private_cluster: LocalCluster, tmp_path: Path
) -> None:
    private_cluster.start(2, "--memory", "64MiB")
    ids = np.arange(10_000)
    with buftree.connect(private_cluster.directory) as client:
        bulk_data.create_table(client, "records")
        client.submit("records", bulk_data.create_records(ids))
    lost_node, node = private_cluster.get_processes("node")
    arguments = Path(f"/proc/{node['pid']}/cmdline").read_text().split("\0")[:-1]
    data_directory = Path(node["data_directory"])
    unmounted_directory = data_directory.with_name("unmounted")
    log_path = tmp_path / "node.log"

    private_cluster.kill_processes([lost_node["pid"], node["pid"]])
    data_directory.rename(unmounted_directory)
    # The node is admitted if it registers before the loss of the other one is detected.
    with _run_process(arguments, log_path):
        wait_until(lambda: "regist" in log_path.read_text(), log_path.read_text)
    shutil.rmtree(data_directory)
    unmounted_directory.rename(data_directory)

    with _run_process(arguments, log_path), buftree.connect(private_cluster.directory) as client:
        wait_until(lambda: "registered" in log_path.read_text(), log_path.read_text)
        assert "empty tree" not in log_path.read_text()
        private_cluster.wait_for_status(lambda status: status["processes"][1]["state"] == "up")
        bulk_data.assert_records_equal(read_export(client, "records"), ids)
