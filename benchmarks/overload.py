"""Offers the quick run's cluster fixed rates near and above its peak, with binaries in turn.

    python -m benchmarks.overload OUTPUT --rates 175000,220000 old=../old/buftree new=./buftree

Prints one line per run, and keeps its report and timeline in OUTPUT. The rates are per node.
Options after `--` are passed to `buftree bench flood`.
"""

import argparse
import itertools
import json
import subprocess
import sys
from bisect import bisect_right
from pathlib import Path
from typing import Any

_FLOOD_OPTIONS = {
    "--profile": "hdd",
    "--mix": "steady",
    "--memory": "128MiB",
    "--records-per-node": "4000000",
    "--result-delay-bound": "25s",
    "--drain-seconds": "10",
    "--warmup-seconds": "60",
    "--seconds": "120",
}


def compute_result_delays(timeline: list[dict[str, Any]]) -> list[int]:
    """Returns, for each measured second, the age of the oldest acknowledgement without a result."""
    flood = [line for line in timeline if line["phase"] not in ("load", "drain")]
    acknowledged_counts, completed_counts = (
        list(itertools.accumulate(line[name] for line in flood))
        for name in ("acknowledged_operation_count", "completed_operation_count")
    )
    return [
        max(second + 1 - bisect_right(acknowledged_counts, completed_counts[second]), 0)
        for second, line in enumerate(flood)
        if line["phase"] == "measure"
    ]


def summarize_run(report_path: Path) -> str:
    report = json.loads(report_path.read_text())
    lines = report_path.with_suffix(".jsonl").read_text().splitlines()
    timeline = [json.loads(line) for line in lines]
    delays = compute_result_delays(timeline)
    waiting_seconds = sum(
        line["phase"] == "measure" and line.get("commit_wait_reason", "none") != "none"
        for line in timeline
    )
    node_count = report["node_count"]
    fields = {
        "completed": f"{report['ops_per_second_per_node']:.0f}",
        "acknowledged": f"{report['acknowledged_ops_per_second'] / node_count:.0f}",
        "ack_p99": f"{report['ack_p99_seconds']:.2f}",
        "delay_after_ack_mean": f"{sum(delays) / len(delays):.1f}",
        "delay_after_ack_max": max(delays),
        "waiting_seconds": waiting_seconds,
        "read": f"{report['bytes_read_per_operation']:.0f}",
        "log_read": f"{report['bytes_per_operation_by_purpose']['log']['read']:.0f}",
        "written": f"{report['bytes_written_per_operation']:.0f}",
        "mismatches": report["mismatch_count"],
    }
    if small_batches := report.get("small_batches"):
        fields["small_p99"] = f"{small_batches['result_delay_p99_seconds']:.2f}"
    return " ".join([report_path.stem, *(f"{name}={value}" for name, value in fields.items())])


def run_flood(binary: str, options: list[str], report_path: Path) -> str:
    command = [binary, "bench", "flood", "--json", *options]
    command += ["--timeline", str(report_path.with_suffix(".jsonl"))]
    for name, value in _FLOOD_OPTIONS.items():
        if name not in options:
            command += [name, value]
    with report_path.open("w") as output, report_path.with_suffix(".log").open("w") as errors:
        exit_code = subprocess.run(command, stdout=output, stderr=errors, check=False).returncode
    if report_path.stat().st_size == 0:
        return f"{report_path.stem} exited with code {exit_code}"
    return summarize_run(report_path)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("output_directory", type=Path, metavar="OUTPUT")
    parser.add_argument("variants", nargs="+", metavar="NAME=BINARY")
    parser.add_argument("--rates", default="160000,175000,220000", help="separated by commas")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--nodes", type=int, default=8)
    words = sys.argv[1:]
    end_index = words.index("--") if "--" in words else len(words)
    arguments = parser.parse_args(words[:end_index])

    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    for repeat, rate, variant in itertools.product(
        range(arguments.repeats), map(int, arguments.rates.split(",")), arguments.variants
    ):
        name, binary = variant.split("=", maxsplit=1)
        options = ["--nodes", str(arguments.nodes), "--rate", str(arguments.nodes * rate)]
        report_path = arguments.output_directory / f"{name}-{rate}-{repeat + 1}.json"
        print(run_flood(binary, options + words[end_index + 1 :], report_path), flush=True)


if __name__ == "__main__":
    main()
