"""Open bugs of memory and overload."""

import json
import subprocess
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest
from local_cluster import BINARY, MIB, TIMEOUT_SECONDS, LocalCluster

import buftree

_MEMORY_MIB = 64


@pytest.fixture
def unmonitored_cluster(tmp_path: Path) -> Iterator[LocalCluster]:
    cluster = LocalCluster(tmp_path / "cluster")
    yield cluster
    cluster.kill_processes(cluster.find_pids())
    cluster.remove_data_directories()


def _assert_nodes_within_memory(cluster: LocalCluster) -> None:
    assert max(cluster.get_node_counters("peak_memory_bytes")) <= _MEMORY_MIB * MIB


@pytest.mark.xfail(
    reason="with --memory 64MiB, records near 1 MiB take a node beyond its budget",
    raises=AssertionError,
)
def test_largest_records_stay_within_small_memory(unmonitored_cluster: LocalCluster) -> None:
    unmonitored_cluster.start(
        4, "--memory", f"{_MEMORY_MIB}MiB", "--group-size", 2, "--disk-iops", 200
    )
    random = np.random.default_rng(1)
    whole_range = pa.table({"op": ["range"], "k": pa.array([None], pa.int64())})
    with buftree.connect(unmonitored_cluster.directory, retry_timeout=TIMEOUT_SECONDS) as client:
        client.create_table("documents", pa.schema({"k": pa.int64(), "v": pa.binary()}), ["k"])
        for _ in range(8):
            keys = (random.integers(0, 300, 10) for _ in range(6))
            batches = (
                pa.table({"k": batch_keys, "v": [random.bytes(1_040_000) for _ in batch_keys]})
                for batch_keys in keys
            )
            client.submit_many("documents", batches)
            client.execute("documents", whole_range)
            _assert_nodes_within_memory(unmonitored_cluster)


@pytest.mark.xfail(
    reason="under overload, results arrive later than --result-deadline", raises=AssertionError
)
def test_overload_delays_commits_and_not_results(unmonitored_cluster: LocalCluster) -> None:
    deadline_seconds = 3
    unmonitored_cluster.start(
        *(2, "--memory", f"{_MEMORY_MIB}MiB", "--disk-bandwidth", "8MiB", "--disk-iops", 200),
        *("--result-deadline", f"{deadline_seconds}s"),
    )
    command = [
        *(BINARY, "bench", "flood", "--cluster", unmonitored_cluster.directory, "--overload"),
        *("--records-per-node", 100_000, "--batch-size", 10_000, "--rate", 80_000),
        *("--result-delay-bound", f"{deadline_seconds}s", "--drain-seconds", 1),
        *("--warmup-seconds", 1, "--seconds", 10, "--json"),
    ]
    try:
        output = subprocess.check_output(list(map(str, command)), timeout=90)
    except subprocess.TimeoutExpired as error:
        raise AssertionError("the flood's results were not complete after 90 s") from error
    except subprocess.CalledProcessError as error:
        # Exit codes other than a refusal (3) or an unknown outcome (4) may be wrong results.
        if error.returncode not in (3, 4):
            raise
        raise AssertionError(f"the flood ended with exit code {error.returncode}") from error
    assert json.loads(output)["overload"]["result_after_ack_p99_seconds"] <= deadline_seconds
