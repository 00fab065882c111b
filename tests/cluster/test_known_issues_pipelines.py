"""Open bugs of the Python client's pipelines."""

import os
import subprocess
import sys
import time
from pathlib import Path

import pytest
from bounded_cluster import open_bounded_cluster
from local_cluster import REPOSITORY

# It runs in a process of its own, so that a timeout can end it.
_PROGRAM = """
import sys, buftree, pyarrow as pa

with buftree.connect(sys.argv[1]) as client:
    for _ in range(3):
        results = client.execute_many("records", [pa.table({"op": ["lookup"], "id": [1]})] * 1000)
        next(results)
        results.close()
"""


@pytest.mark.xfail(
    reason="an execute_many that ends early leaves the results of its batches in flight pinned",
    raises=AssertionError,
)
def test_ended_execute_many_discards_the_results_of_batches_in_flight(tmp_path: Path) -> None:
    with open_bounded_cluster(tmp_path) as cluster:
        cluster.run_command("cluster", "start", "--nodes=2")
        cluster.create_table("records")
        environment = os.environ | {"PYTHONPATH": str(REPOSITORY / "python")}
        command = [sys.executable, "-c", _PROGRAM, cluster.directory]
        subprocess.run(command, env=environment, check=True, timeout=20)
        deadline = time.monotonic() + 5
        while "unconfirmed" in (pins := cluster.run_command("list-pins")):
            assert time.monotonic() < deadline, pins
            cluster.sleep_before_retry()
