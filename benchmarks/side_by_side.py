"""Runs benchmark commands at the same time, each on its own equal share of the cores.

    python -m benchmarks.side_by_side --fields ops_per_second_per_node,ack_p99_seconds \\
        'old=../old/run bench flood --json' 'new=./run bench flood --json'

Each command must print one JSON object. The output has the chosen fields of each, in one line.
"""

import argparse
import json
import os
import shlex
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

# Clusters that start at the same moment could choose the same free ports.
START_INTERVAL_SECONDS = 3


def format_field(document: Any, path: str) -> str:
    """`path` names nested members, separated by dots."""
    for name in path.split("."):
        document = document.get(name) if isinstance(document, dict) else None
    if isinstance(document, float):
        return f"{document:.0f}" if document >= 1000 else f"{document:.3g}"
    return json.dumps(document, separators=(",", ":"))


def run_variant(variant: str, cores: list[int], fields: list[str]) -> str:
    name, command = variant.split("=", maxsplit=1)
    process = subprocess.run(
        ["taskset", "--cpu-list", ",".join(map(str, cores)), *shlex.split(command)],
        capture_output=True,
        check=False,
        text=True,
    )
    try:
        document = json.loads(process.stdout)
    except json.JSONDecodeError:
        return f"{name} exited with code {process.returncode}: {process.stderr[-200:]!r}"
    return " ".join([name, *(format_field(document, path) for path in fields)])


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("variants", nargs="+", metavar="NAME=COMMAND")
    parser.add_argument("--fields", required=True, help="separated by commas")
    arguments = parser.parse_args()

    cores = sorted(os.sched_getaffinity(0))
    core_count = len(cores) // len(arguments.variants)
    if core_count == 0:
        parser.error(f"{len(arguments.variants)} commands need more than {len(cores)} cores")
    with ThreadPoolExecutor(len(arguments.variants)) as executor:
        lines = []
        for index, variant in enumerate(arguments.variants):
            own_cores = cores[index * core_count : (index + 1) * core_count]
            lines.append(
                executor.submit(run_variant, variant, own_cores, arguments.fields.split(","))
            )
            time.sleep(START_INTERVAL_SECONDS)
        for line in lines:
            print(line.result(), flush=True)


if __name__ == "__main__":
    main()
