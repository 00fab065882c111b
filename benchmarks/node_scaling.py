"""Floods a cluster of one node once for each core count and memory budget.

The node is pinned to its cores, and all other processes to the remaining ones. Without --rate, the
clients submit as fast as their batches are acknowledged. Prints one JSON line per flood.
"""

import argparse
import bisect
import contextlib
import itertools
import json
import os
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from benchmarks.export_rate import list_node_counters

_UNREACHABLE_RATE = 100_000_000
_REPORTED_FIELDS = [
    "load_records_per_second",
    "load_seconds",
    "acknowledged_ops_per_second",
    "completed_ops_per_second",
    "bytes_read_per_operation",
    "bytes_written_per_operation",
    "mismatch_count",
]


@contextlib.contextmanager
def start_cluster(binary: Path, parent: Path | None, options: list[str]) -> Iterator[Path]:
    with tempfile.TemporaryDirectory(dir=parent) as directory:
        try:
            subprocess.check_output([binary, "cluster", "start", "--dir", directory, *options])
            yield Path(directory)
        finally:
            subprocess.check_output([binary, "cluster", "stop", "--dir", directory])


def read_status(binary: Path, directory: Path) -> dict[str, Any]:
    status: dict[str, Any] = json.loads(
        subprocess.check_output([binary, "status", "--cluster", directory, "--json"])
    )
    return status


def pin_node(binary: Path, directory: Path, cores: list[int]) -> Path:
    """Returns the directory of the node in /proc."""
    status = read_status(binary, directory)
    (pid,) = (process["pid"] for process in status["processes"] if process["role"] == "node")
    process = Path(f"/proc/{pid}")
    for thread in (process / "task").iterdir():
        os.sched_setaffinity(int(thread.name), cores)
    return process


def read_cpu_ticks(task: Path) -> int:
    return sum(map(int, (task / "stat").read_text().rpartition(")")[2].split()[11:13]))


def compute_result_lag(timeline: list[dict[str, Any]]) -> int:
    """Returns the longest time for which results trailed a measured second's acknowledgements.

    The report's own delays run from the scheduled times, which an unreachable rate makes useless.
    """
    acknowledged_counts, completed_counts = (
        list(itertools.accumulate(line[f"{name}_operation_count"] for line in timeline))
        for name in ("acknowledged", "completed")
    )
    return max(
        bisect.bisect_left(completed_counts, acknowledged_counts[second]) - second
        for second, line in enumerate(timeline)
        if line["phase"] == "measure"
    )


def run_flood(arguments: argparse.Namespace, cores: list[int], memory: str) -> None:
    cluster_options = [
        "--nodes=1",
        "--replication-factor=1",
        f"--gateways={arguments.gateways}",
        f"--memory={memory}",
        f"--threads={len(cores)}",
        f"--result-deadline={arguments.result_deadline}s",
        *arguments.cluster_option,
    ]
    flood_options = [
        "--profile=none",
        "--json",
        f"--clients={4 * arguments.gateways}",
        f"--records-per-node={arguments.records}",
        f"--rate={arguments.rate}",
        f"--result-delay-bound={arguments.result_deadline}s",
        f"--warmup-seconds={2 * arguments.result_deadline}",
        f"--seconds={arguments.seconds}",
        "--drain-seconds=10",
    ]
    with start_cluster(arguments.binary, arguments.dir, cluster_options) as directory:
        node = pin_node(arguments.binary, directory, cores)
        command = [arguments.binary, "bench", "flood", "--cluster", directory, *flood_options]
        timeline_path = directory / "timeline.jsonl"
        report = json.loads(subprocess.check_output([*command, "--timeline", timeline_path]))
        timeline = [json.loads(line) for line in timeline_path.read_text().splitlines()]
        event_loop_share = read_cpu_ticks(node / "task" / node.name) / read_cpu_ticks(node)
        status = read_status(arguments.binary, directory)
    applier_seconds = {
        name: sum(list_node_counters(status, f"{name}_microseconds")) / 1e6
        for name in ("round_busy", "tree_wait")
    }
    figures = {
        "core_count": len(cores),
        "memory": memory,
        **{name: round(report[name]) for name in _REPORTED_FIELDS},
        "result_lag_seconds": compute_result_lag(timeline),
        "busy_core_count": round(report["load_by_role"]["node"]["cpu_cores"]["mean"], 2),
        "event_loop_share": round(event_loop_share, 2),
        "busiest_gateway_cores": round(report["load_by_role"]["gateway"]["cpu_cores"]["max"], 2),
        **{f"{name}_seconds": round(seconds, 1) for name, seconds in applier_seconds.items()},
        "peak_memory_bytes": report["peak_memory_bytes_by_role"]["node"],
    }
    print(json.dumps(figures), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cores", nargs="+", type=int, default=[1, 2, 4, 8])
    parser.add_argument("--memory", nargs="+", default=["4GiB"])
    parser.add_argument("--records", type=int, default=32_000_000)
    parser.add_argument("--rate", type=int, default=_UNREACHABLE_RATE, help="operations per second")
    parser.add_argument("--result-deadline", type=int, default=20, help="in seconds")
    parser.add_argument("--seconds", type=int, default=40, help="the length of a measurement")
    parser.add_argument("--gateways", type=int, default=4)
    parser.add_argument("--cluster-option", action="append", default=[], help="as --name=value")
    parser.add_argument("--binary", type=Path, default=Path("build/release/buftree"))
    parser.add_argument("--dir", type=Path, help="the parent of the temporary clusters")
    arguments = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    if max(arguments.cores) >= len(cores):
        parser.error(f"--cores must be below the {len(cores)} cores that this process may use")
    os.sched_setaffinity(0, cores[max(arguments.cores) :])
    for core_count, memory in itertools.product(arguments.cores, arguments.memory):
        run_flood(arguments, cores[:core_count], memory)


if __name__ == "__main__":
    main()
