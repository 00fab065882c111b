"""Floods a local cluster with capped disks at a fixed rate, and injects a fault after the warm-up.

    PYTHONPATH=python python -m benchmarks.failures --binary build/release/buftree host_lost

Each run prints one line of JSON. The binaries alternate. A run takes about 3 cores and 5 GB.
"""

import argparse
import itertools
import json
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from benchmarks.failures.cluster import Cluster, Document, format_disk_caps
from benchmarks.failures.figures import summarize_timeline
from benchmarks.failures.scenarios import SCENARIOS, Scenario
from benchmarks.runs import RESULT_DEADLINE_FRACTION

_RECORDS_PER_NODE = 1_500_000
_BOUND_SECONDS = 40
_LOAD_DISK_SPEED_FACTOR = 16
_MAX_BUFFERED_RATIO = 0.1
# A flood is terminated if its results take this many bounds beyond the measurement.
_TIMEOUT_BOUND_COUNT = 8
_REPORT_FIELDS = ("longest_ack_gap_seconds", "mismatch_count", "small_batches", "overload")


def get_bound_seconds(arguments: argparse.Namespace) -> float:
    return float(arguments.scale * _BOUND_SECONDS)


def get_flood_command(arguments: argparse.Namespace, cluster: Cluster) -> list[object]:
    return [
        *("bench", "flood", "--cluster", cluster.directory, "--table=flood", "--profile=none"),
        *("--records-per-node", round(arguments.scale * _RECORDS_PER_NODE), "--batch-size=25000"),
        *("--result-delay-bound", get_bound_seconds(arguments)),
    ]


def is_merged(cluster: Cluster) -> bool:
    return all(
        node["counters"]["buffered_bytes"] < _MAX_BUFFERED_RATIO * node["counters"]["leaf_bytes"]
        for node in cluster.find_processes(role="node")
    )


def load_table(arguments: argparse.Namespace, cluster: Cluster, host_count: int) -> None:
    """Creates the cluster, and leaves it stopped with a merged table."""
    with cluster:
        cluster.run_cluster_command(
            *("start", "--nodes", arguments.nodes, "--hosts", host_count, "--memory=128MiB"),
            *format_disk_caps(_LOAD_DISK_SPEED_FACTOR),
        )
        options = ("--warmup-seconds=0", "--seconds=1", "--rate=25000")
        cluster.run_command(*get_flood_command(arguments, cluster), *options)
        while not is_merged(cluster):
            time.sleep(1)


def inject_fault(scenario: Scenario, cluster: Cluster, figures: Document) -> None:
    """Sets `injection_seconds` in `figures`, unless the injection fails or does not end."""
    start_time = time.monotonic()
    scenario.inject_fault(cluster)
    figures["injection_seconds"] = round(time.monotonic() - start_time, 1)


def run_flood(
    arguments: argparse.Namespace, scenario: Scenario, cluster: Cluster, output_directory: Path
) -> Document:
    bound_seconds = get_bound_seconds(arguments)
    seconds = (arguments.bounds or scenario.bound_count) * bound_seconds
    rate = round(scenario.load_factor * arguments.peak_rate_per_node * arguments.nodes)
    timeline_path = output_directory / "timeline.jsonl"
    report_path = output_directory / "report.json"
    with report_path.open("w") as report_file:
        flood = cluster.start_process(
            *get_flood_command(arguments, cluster),
            *("--rate", rate, "--seconds", seconds, "--drain-seconds=0", "--small-batches=flood"),
            *("--warmup-seconds", arguments.warmup_bounds * bound_seconds),
            *("--json", "--timeline", timeline_path, *scenario.flood_options),
            stdout=report_file,
            stderr=subprocess.PIPE,
        )
    figures: Document = {"rate": rate, "bound_seconds": bound_seconds, "injection_seconds": None}
    injector = threading.Thread(target=inject_fault, args=(scenario, cluster, figures), daemon=True)
    timer = threading.Timer(seconds + _TIMEOUT_BOUND_COUNT * bound_seconds, flood.terminate)
    timer.daemon = True
    assert flood.stderr is not None
    for progress_line in flood.stderr:
        sys.stderr.write(progress_line)
        if progress_line.startswith("measure") and injector.ident is None:
            injector.start()
            timer.start()
    timer.cancel()
    if injector.ident is None:
        raise subprocess.CalledProcessError(flood.wait(), flood.args)
    cluster.flood_ended.set()
    injector.join(timeout=1)
    figures["flood_exit_code"] = flood.wait()
    timeline = [json.loads(line) for line in timeline_path.read_text().splitlines()]
    report = json.loads(report_path.read_text() or "{}")
    report_figures = {name: report[name] for name in _REPORT_FIELDS if name in report}
    return figures | summarize_timeline(timeline, rate, bound_seconds) | report_figures


def run_scenario(arguments: argparse.Namespace, binary: Path, name: str, index: int) -> Document:
    scenario = SCENARIOS[name]
    deadline_milliseconds = round(1000 * RESULT_DEADLINE_FRACTION * get_bound_seconds(arguments))
    with tempfile.TemporaryDirectory(dir=arguments.parent_directory) as parent:
        directory = Path(parent) / "cluster"
        output_directory = (arguments.output_directory or Path(parent)) / f"{index}-{name}"
        output_directory.mkdir(parents=True)
        host_count = arguments.nodes // scenario.nodes_per_host
        load_table(arguments, Cluster(binary, directory), host_count)
        with Cluster(binary, directory) as cluster:
            cluster.run_cluster_command(
                *("start", f"--result-deadline={deadline_milliseconds}ms", *format_disk_caps(1)),
                *arguments.cluster_argument,
            )
            try:
                return run_flood(arguments, scenario, cluster, output_directory)
            finally:
                shutil.copytree(directory / "logs", output_directory / "logs")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    parser.add_argument("--binary", type=Path, action="append", required=True, help="repeatable")
    parser.add_argument("--runs", type=int, default=1, help="per binary and scenario")
    parser.add_argument(
        "--cluster-argument", action="append", default=[], help="of `cluster start`; repeatable"
    )
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--peak-rate-per-node", type=float, default=32_700, help="without a fault")
    parser.add_argument("--scale", type=float, default=1, help="of the table's size and the bound")
    parser.add_argument("--bounds", type=float, help="length of the measurement")
    parser.add_argument("--warmup-bounds", type=float, default=1.5)
    parser.add_argument("--parent-directory", type=Path, help="of the clusters")
    parser.add_argument("--output-directory", type=Path, help="keeps timelines, reports and logs")
    arguments = parser.parse_args()

    # The exception stops the cluster and deletes its directory.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    runs = itertools.product(range(arguments.runs), arguments.scenarios, arguments.binary)
    for index, (_, name, binary) in enumerate(runs):
        figures = run_scenario(arguments, binary.resolve(), name, index)
        print(json.dumps({"binary": str(binary), "scenario": name} | figures), flush=True)


if __name__ == "__main__":
    main()
