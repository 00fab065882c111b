"""Floods a local cluster with routing groups while the nodes of one host lack CPU time.

Once the table is loaded, those nodes are stopped and resumed in random intervals, as a hypervisor
does with a virtual machine. Prints one JSON line.
"""

import argparse
import json
import os
import random
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

from benchmarks.node_scaling import read_status, start_cluster

_REPORTED_FIGURES = (
    "acknowledged_ops_per_second",
    "completed_ops_per_second",
    "ack_p99_seconds",
    "result_delay_p99_seconds",
    "mismatch_count",
)


def starve_processes(
    arguments: argparse.Namespace, pids: list[int], flood: subprocess.Popen[bytes]
) -> None:
    generator = random.Random(arguments.seed)
    while flood.poll() is None:
        for signal_number, fraction in (
            (signal.SIGSTOP, arguments.stopped_fraction),
            (signal.SIGCONT, 1 - arguments.stopped_fraction),
        ):
            for pid in pids:
                os.kill(pid, signal_number)
            time.sleep(generator.expovariate(1) * fraction * arguments.period_seconds)


def count_hedges(status: dict[str, Any]) -> int:
    return sum(process["counters"].get("hedge_count", 0) for process in status["processes"])


def measure_flood(arguments: argparse.Namespace, directory: Path) -> dict[str, float]:
    command = [
        str(arguments.binary),
        "bench",
        "flood",
        f"--cluster={directory}",
        "--table=flood",
        "--profile=none",
        "--json",
        f"--seed={arguments.seed}",
        f"--records-per-node={arguments.records_per_node}",
        f"--rate={arguments.rate * arguments.nodes}",
        "--clients=4",
        "--batch-size=5000",
        "--drain-seconds=0",
        "--result-delay-bound=25s",
    ]
    subprocess.run([*command, "--seconds=1"], stdout=subprocess.DEVNULL, check=False)
    before = read_status(arguments.binary, directory)
    nodes = [process for process in before["processes"] if process["role"] == "node"]
    pids = [node["pid"] for node in nodes if node["host"] == nodes[1]["host"]]
    command += [f"--warmup-seconds={arguments.warmup_seconds}", f"--seconds={arguments.seconds}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as flood:
        try:
            if arguments.stopped_fraction > 0:
                starve_processes(arguments, pids, flood)
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
        report = json.loads(flood.communicate()[0])
    after = read_status(arguments.binary, directory)
    log = "".join(path.read_text() for path in directory.rglob("coordinator*.log"))
    return {
        **{name: round(report[name], 2) for name in _REPORTED_FIGURES},
        "hedge_count": count_hedges(after) - count_hedges(before),
        "down_count": log.count(" is down: "),
        "starved_count": log.count(" is short of CPU time"),
        "overloaded_count": log.count(" lacks the CPU time"),
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--group-size", type=int, default=8)
    parser.add_argument("--records-per-node", type=int, default=300_000)
    parser.add_argument("--rate", type=int, default=10_000, help="operations/s per node")
    parser.add_argument("--stopped-fraction", type=float, default=0.9)
    parser.add_argument("--period-seconds", type=float, default=0.5, help="of a mean stop and run")
    parser.add_argument("--warmup-seconds", type=int, default=25)
    parser.add_argument("--seconds", type=int, default=40)
    parser.add_argument("--seed", type=int, default=random.randrange(2**32))
    parser.add_argument("--binary", type=Path, default=Path("build/release/buftree"))
    parser.add_argument("--dir", type=Path, help="the parent of the temporary cluster")
    arguments = parser.parse_args()
    cluster_options = [
        f"--nodes={arguments.nodes}",
        f"--hosts={arguments.nodes // 2}",
        f"--group-size={arguments.group_size}",
        "--gateways=2",
        "--memory=96MiB",
        "--result-deadline=20s",
    ]
    with start_cluster(arguments.binary, arguments.dir, cluster_options) as directory:
        figures = measure_flood(arguments, directory)
    print(json.dumps({"seed": arguments.seed, **figures}))


if __name__ == "__main__":
    main()
