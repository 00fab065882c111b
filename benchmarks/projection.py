"""Projects a `bench flood` report to a large cluster. The output is a model, not a measurement.

Per-operation costs are the measured ones, although they include the sweeps of the measured table.
On top of them, each machine reads all of its primary data once per sweep period, at a run's whole
CPU time per byte read. That is an upper bound, and is closest for a run that mostly sweeps.
Reads and writes share the disk's bandwidth. A node with sparse passes has no sweep: project a run
whose queries are as dense as those of the large table, with `--no-sweep`.
"""

import argparse
import json
from dataclasses import dataclass
from pathlib import Path

from benchmarks.runs import RESULT_DEADLINE_FRACTION, Report

_LOGICAL_RECORD_BYTES = 128
_SECONDS_PER_HOUR = 3600


@dataclass(frozen=True)
class Deployment:
    logical_bytes: float
    machine_count: int
    core_count: float
    disk_bytes_per_second: float
    network_bytes_per_second: float
    result_delay_seconds: float
    disk_requests_per_second: float | None = None


@dataclass(frozen=True)
class Projection:
    # Operations per hour of the whole cluster that each resource allows.
    limits: dict[str, float]
    # Per machine.
    disk_bytes: float
    sweep_bytes_per_second: float
    export_seconds: float


def project_report(
    report: Report, sweep_report: Report | None, deployment: Deployment
) -> Projection:
    """`sweep_report` gives the CPU time per byte of a sweep, and `report` all other costs.

    Without `sweep_report`, no sweep is added.
    """
    records_per_machine = (
        deployment.logical_bytes / _LOGICAL_RECORD_BYTES / deployment.machine_count
    )
    primary_bytes = records_per_machine * report["trends"]["disk_bytes_per_record"]["last_third"]
    sweep_rate = sweep_core_count = 0.0
    if sweep_report is not None:
        sweep_rate = primary_bytes / (RESULT_DEADLINE_FRACTION * deployment.result_delay_seconds)
        sweep_core_count = sweep_rate / (
            sweep_report["bytes_read_per_operation"] * sweep_report["operations_per_cpu_second"]
        )
    cpu_seconds = 1 / report["operations_per_cpu_second"]
    # What the sweep leaves of each resource per second, and the cost of one operation.
    resources = {
        "disk": (
            deployment.disk_bytes_per_second - sweep_rate,
            report["bytes_read_per_operation"] + report["bytes_written_per_operation"],
        ),
        "CPU": (deployment.core_count - sweep_core_count, cpu_seconds),
        "network": (deployment.network_bytes_per_second, report["bytes_sent_per_operation"]),
    }
    if deployment.disk_requests_per_second is not None:
        disk = report["disk_per_node"]
        request_rate = disk["reads_per_second"] + disk["writes_per_second"]
        resources["disk requests"] = (
            deployment.disk_requests_per_second,
            request_rate / report["ops_per_second_per_node"],
        )
    return Projection(
        limits={
            name: max(capacity, 0) / cost * deployment.machine_count * _SECONDS_PER_HOUR
            for name, (capacity, cost) in resources.items()
        },
        disk_bytes=primary_bytes * report["replication_factor"],
        sweep_bytes_per_second=sweep_rate,
        export_seconds=primary_bytes / deployment.disk_bytes_per_second,
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="python -m benchmarks.projection",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("report", type=Path, help="the output of `buftree bench flood --json`")
    add("--sweep-report", type=Path, help="gives the sweep's CPU time, instead of `report`")
    add("--no-sweep", action="store_true", help="`report` is of a node with sparse passes")
    add("--terabytes", type=float, default=30, help="logical size of the table")
    add("--machines", type=int, default=64, help="one node each")
    add("--cores", type=float, default=16, help="per machine")
    add("--disk-mb-per-second", type=float, default=1000, help="reads and writes together")
    add("--disk-iops", type=float, help="reads and writes together; omits the added sweep's")
    add("--network-gbit", type=float, default=10, help="per machine, each way")
    add("--result-minutes", type=float, default=15, help="bound on the result delay")
    arguments = parser.parse_args()
    sweep_report = json.loads((arguments.sweep_report or arguments.report).read_text())
    projection = project_report(
        json.loads(arguments.report.read_text()),
        None if arguments.no_sweep else sweep_report,
        Deployment(
            logical_bytes=arguments.terabytes * 1e12,
            machine_count=arguments.machines,
            core_count=arguments.cores,
            disk_bytes_per_second=arguments.disk_mb_per_second * 1e6,
            network_bytes_per_second=arguments.network_gbit * 1e9 / 8,
            result_delay_seconds=arguments.result_minutes * 60,
            disk_requests_per_second=arguments.disk_iops,
        ),
    )
    print(f"Projection, not a measurement, from {arguments.report}")
    for name, limit in sorted(projection.limits.items(), key=lambda item: item[1]):
        print(f"Limit by {name}: {limit / 1e9:,.1f} billion operations per hour")
    print(f"Disk space per machine: {projection.disk_bytes / 1e9:,.0f} GB")
    print(f"Sweep reads per machine: {projection.sweep_bytes_per_second / 1e6:,.0f} MB/s")
    print(f"Export at the disks' bandwidth: {projection.export_seconds / 60:,.1f} minutes")


if __name__ == "__main__":
    main()
