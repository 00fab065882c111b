"""Open bugs of full disks."""

import shutil
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from bounded_cluster import open_bounded_cluster
from local_cluster import MIB
from small_disks import fill_disk, mount_small_disk


@pytest.mark.xfail(
    reason="on a full disk, a drop frees no log file that has unflushed rows of another table",
    raises=AssertionError,
)
def test_drop_frees_log_files_that_it_shares(tmp_path: Path) -> None:
    input_path = tmp_path / "rows.parquet"
    generator = np.random.default_rng(1)
    values = [generator.bytes(1024) for _ in range(4096)]
    pq.write_table(pa.table({"id": range(len(values)), "value": values}), input_path)
    with open_bounded_cluster(tmp_path, 90) as cluster:
        node_directory = cluster.directory / "node0"
        with mount_small_disk(node_directory, tmp_path / "image", 400):
            try:
                cluster.run_command("cluster", "start", "--nodes=1", "--replication-factor=1")
                cluster.create_table("kept")
                cluster.run_command("create-table", "dropped", "--from", input_path, "--key", "id")
                for index in range(6):
                    cluster.run_command("submit", "dropped", input_path)
                    cluster.run_command("submit", "kept", "-", input_text=f"id\n{index}\n")
                fill_disk(node_directory / "other")
                cluster.run_command("drop-table", "dropped")
                cluster.wait_for_status(lambda _: shutil.disk_usage(node_directory).free > 10 * MIB)
            finally:
                cluster.kill_servers()
