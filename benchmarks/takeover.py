"""Measures for how long a takeover among the coordinators stops acknowledgements.

One client submits single rows back to back, while the active coordinator is paused or killed. Each
binary gets a new local cluster in each run, and the binaries alternate.
"""

import argparse
import itertools
import json
import os
import signal
import statistics
import tempfile
import threading
import time
from pathlib import Path

import pyarrow as pa

import buftree
from benchmarks.caps import run_command

_TABLE = "takeover"
_SCHEMA = pa.schema({"key": pa.int64()})
_PAUSE_SECONDS = 2.0
# A deposed coordinator starts no term for 3 s.
_SETTLE_SECONDS = 4.0


def submit_rows(client: buftree.Client, seconds: float) -> list[float]:
    """Returns the start time and the time of each acknowledgement."""
    times = [time.monotonic()]
    while times[-1] < times[0] + seconds:
        client.submit(_TABLE, pa.table([[len(times)]], schema=_SCHEMA))
        times.append(time.monotonic())
    return times


def measure_longest_gap(client: buftree.Client, fault: str) -> float:
    processes = client.get_status()["processes"]
    pid = next(process["pid"] for process in processes if process["state"] == "active")
    os.kill(pid, signal.SIGSTOP if fault == "pause" else signal.SIGKILL)
    if fault == "pause":
        threading.Timer(_PAUSE_SECONDS, os.kill, (pid, signal.SIGCONT)).start()
    times = submit_rows(client, _PAUSE_SECONDS + 1)
    return max(end - start for start, end in itertools.pairwise(times))


def measure_cluster(arguments: argparse.Namespace, binary: Path) -> dict[str, list[float]]:
    """Returns the longest gap of each takeover, by fault."""
    gaps: dict[str, list[float]] = {fault: [] for fault in arguments.faults}
    with tempfile.TemporaryDirectory(dir=arguments.parent_directory) as parent:
        directory = Path(parent) / "cluster"
        start_command = [binary, "cluster", "start", "--dir", directory, "--nodes", arguments.nodes]
        try:
            for _, fault in itertools.product(range(arguments.takeovers), arguments.faults):
                # This also replaces a killed coordinator.
                run_command(*start_command, *arguments.cluster_options)
                with buftree.connect(str(directory)) as client:
                    client.create_table(_TABLE, _SCHEMA, key=["key"])
                    submit_rows(client, _SETTLE_SECONDS)
                    gaps[fault].append(round(measure_longest_gap(client, fault), 3))
        finally:
            run_command(binary, "cluster", "stop", "--dir", directory)
    return gaps


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, action="append", required=True, help="repeatable")
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--runs", type=int, default=3, help="clusters per binary")
    parser.add_argument("--takeovers", type=int, default=3, help="per cluster and fault")
    parser.add_argument("--faults", nargs="+", choices=["pause", "kill"], default=["pause", "kill"])
    parser.add_argument("--parent-directory", type=Path, help="of the clusters")
    parser.add_argument("cluster_options", nargs="*", help="for `cluster start`, after `--`")
    arguments = parser.parse_args()

    all_gaps: dict[tuple[Path, str], list[float]] = {}
    for _, binary in itertools.product(range(arguments.runs), arguments.binary):
        for fault, gaps in measure_cluster(arguments, binary).items():
            print(json.dumps({"binary": str(binary), "fault": fault, "seconds": gaps}), flush=True)
            all_gaps.setdefault((binary, fault), []).extend(gaps)
    for (binary, fault), gaps in all_gaps.items():
        median = statistics.median(gaps)
        print(f"{binary} {fault}: median {median:.3f} s, {min(gaps):.3f} to {max(gaps):.3f} s")


if __name__ == "__main__":
    main()
