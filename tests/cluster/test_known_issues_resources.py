"""Open bugs of overload."""

import json
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from local_cluster import BINARY, LocalCluster

_MEMORY_MIB = 64


@pytest.fixture
def unmonitored_cluster(tmp_path: Path) -> Iterator[LocalCluster]:
    cluster = LocalCluster(tmp_path / "cluster")
    yield cluster
    cluster.kill_processes(cluster.find_pids())
    cluster.remove_data_directories()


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
