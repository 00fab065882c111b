"""Prints a line of a running cluster's rates and imbalances per interval, from `buftree status`.

A value such as 0.51/1.20@7 is the mean over the processes of a role, the largest value over that
mean, and the process that has it. Only the standard library is used, so it runs beside the bundle.
"""

import argparse
import gzip
import json
import subprocess
import time
from pathlib import Path
from typing import Any

Status = dict[str, Any]

# Each column's role and counter, whose increase per second is printed in millions.
_RATE_COLUMNS = {
    "applied_MB/s": ("node", "applied_bytes"),
    "copied_MB/s": ("node", "backfilled_bytes"),
    "read_busy": ("node", "read_busy_microseconds"),
    "write_busy": ("node", "write_busy_microseconds"),
    "tree_wait": ("node", "tree_wait_microseconds"),
    "node_cores": ("node", "cpu_microseconds"),
    "gateway_cores": ("gateway", "cpu_microseconds"),
    "coordinator_cores": ("coordinator", "cpu_microseconds"),
}
_STATUS_COLUMNS = ("term", "shard_count", "backfilling_shard_count", "commit_wait_reason")


def get_counters(status: Status, role: str, counter: str) -> dict[int, int]:
    return {
        process["id"]: process["counters"].get(counter, 0)
        for process in status["processes"]
        if process["role"] == role and process.get("counters")
    }


def format_distribution(values: dict[int, float]) -> str:
    mean = sum(values.values()) / max(len(values), 1)
    if mean <= 0:
        return "0"
    largest_id = max(values, key=values.__getitem__)
    return f"{mean / 1e6:.2f}/{values[largest_id] / mean:.2f}@{largest_id}"


def summarize_interval(first: Status, last: Status) -> list[str]:
    seconds = last["unix_time"] - first["unix_time"]
    stored_bytes = get_counters(last, "node", "stored_bytes")
    operation_count = last["operation_count"] - first["operation_count"]
    columns = [
        time.strftime("%T", time.gmtime(last["unix_time"])),
        f"{operation_count / seconds / max(len(stored_bytes), 1):.0f}",
        f"{(last['closed_round'] - first['closed_round']) / seconds:.1f}",
        f"{last['result_delay_microseconds'] / 1e6:.0f}",
        f"{last['backlog_bytes'] / max(last['backlog_limit_bytes'], 1):.2f}",
        *(str(last[name]) for name in _STATUS_COLUMNS),
        format_distribution({node: float(value) for node, value in stored_bytes.items()}),
    ]
    for role, counter in _RATE_COLUMNS.values():
        earlier, later = get_counters(first, role, counter), get_counters(last, role, counter)
        rates = {key: (later[key] - earlier[key]) / seconds for key in later.keys() & earlier}
        columns.append(format_distribution(rates))
    return columns


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.watch_cluster", description=__doc__)
    parser.add_argument("--binary", default="buftree")
    parser.add_argument("--cluster", required=True)
    parser.add_argument("--interval-seconds", type=float, default=15)
    parser.add_argument("--record", type=Path, required=True, help="gets each status, as .jsonl.gz")
    arguments = parser.parse_args()
    header = "time operations/s/node rounds/s result_s backlog/limit"
    print(header, *_STATUS_COLUMNS, "stored_MB", *_RATE_COLUMNS, flush=True)
    previous: Status | None = None
    while True:
        command = [arguments.binary, "status", "--cluster", arguments.cluster, "--json"]
        # An unhealthy cluster gives a document and a nonzero exit code.
        output = subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout
        if output:
            status = {**json.loads(output), "unix_time": time.time()}
            with gzip.open(arguments.record, "at") as record:
                print(json.dumps(status), file=record)
            if previous is not None:
                print(*summarize_interval(previous, status), flush=True)
            previous = status
        time.sleep(arguments.interval_seconds)


if __name__ == "__main__":
    main()
