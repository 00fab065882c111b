"""Times loads, mixed batches and exports of many shapes through every interface.

Each workload gets a new local cluster. Every result and export is compared with a sequential run.
"""

import argparse
import contextlib
import dataclasses
import itertools
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

import buftree
from benchmarks.wide.expected_results import ExpectedResults, check_table
from benchmarks.wide.input_files import FORMATS
from benchmarks.wide.interfaces import CommandLine, Interface, PlainFlight, PythonClient, Settings
from benchmarks.wide.workloads import KEY, WORKLOADS, Workload

_INTERFACE_NAMES = ["cli", "python", "flight"]
_LIGHT_LOAD_NAME = "light-load"
_LIGHT_LOAD = Workload(record_count=8_000_000, operation_count=300_000, batch_size=1000)
_SSD_OPTIONS = ["--disk-bandwidth", "64MiB", "--disk-iops", "4000"]
_IDLE_SECONDS = 3


@contextlib.contextmanager
def start_cluster(arguments: argparse.Namespace, options: list[str]) -> Iterator[Path]:
    with tempfile.TemporaryDirectory(dir=arguments.dir) as directory:
        command = [arguments.binary, "cluster", "start", "--dir", directory, *options]
        command += ["--memory", arguments.memory]
        try:
            subprocess.check_output([*command, "--nodes", str(arguments.nodes)])
            yield Path(directory)
        finally:
            subprocess.check_output([arguments.binary, "cluster", "stop", "--dir", directory])


def print_figures(**figures: object) -> None:
    rounded = {
        name: float(f"{value:.3g}") if isinstance(value, float) else value
        for name, value in figures.items()
    }
    print(json.dumps(rounded), flush=True)


def read_server_cpu_seconds(pids: list[int]) -> float:
    """Reads /proc, because the counters of the status document lag."""
    tick_count = 0
    for pid in pids:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        tick_count += int(fields[11]) + int(fields[12])
    return tick_count / os.sysconf("SC_CLK_TCK")


@contextlib.contextmanager
def time_phase(
    client: buftree.Client, labels: dict[str, str], row_count: int, byte_count: int
) -> Iterator[None]:
    # A pid is 0 until its process has reported to the active coordinator.
    while not all(pids := [process["pid"] for process in client.get_status()["processes"]]):
        time.sleep(0.1)

    def read_clocks() -> list[float]:
        return [time.perf_counter(), sum(os.times()[:4]), read_server_cpu_seconds(pids)]

    start_clocks = read_clocks()
    yield
    seconds, client_cpu_seconds, server_cpu_seconds = np.subtract(read_clocks(), start_clocks)
    counters = [process["counters"] for process in client.get_status()["processes"]]
    print_figures(
        **labels,
        seconds=seconds,
        rows_per_second=row_count / seconds,
        megabytes_per_second=byte_count / seconds / 1e6,
        client_cpu_seconds=client_cpu_seconds,
        client_cpu_nanoseconds_per_row=1e9 * client_cpu_seconds / row_count,
        server_cpu_seconds=server_cpu_seconds,
        peak_server_memory_bytes=max(item.get("peak_memory_bytes", 0) for item in counters),
    )


def count_bytes(tables: list[pa.Table]) -> int:
    return sum(table.nbytes for table in tables)


def run_workload(arguments: argparse.Namespace, name: str) -> None:
    workload = WORKLOADS[name].scale(arguments.scale)
    if arguments.records is not None:
        workload = dataclasses.replace(workload, record_count=arguments.records)
    random = np.random.default_rng(arguments.seed)
    load_batches = workload.make_load_batches(random)
    mixed_batches = workload.make_mixed_batches(random)
    expected = ExpectedResults(load_batches, mixed_batches)
    if arguments.columns:
        expected.select_columns([*KEY, *arguments.columns])
    key_range = {}
    if arguments.export_share < 1:
        end_account = expected.export["account"][int(arguments.export_share * len(expected.export))]
        expected.export = expected.export.filter(pc.field("account") < end_account)
        key_range["end_account"] = str(end_account.as_py())
    phase_sizes = {
        "load": (workload.record_count, count_bytes(load_batches)),
        "mixed": (workload.operation_count, count_bytes(mixed_batches + expected.results)),
        "export": (len(expected.export), expected.export.nbytes),
    }
    for format, interface_name in itertools.product(arguments.formats, arguments.interfaces):
        with start_cluster(arguments, []) as directory, buftree.connect(directory) as client:
            settings = Settings(directory / "files", format, arguments.columns, key_range)
            interface = open_interface(
                interface_name, settings, arguments.binary, directory, client
            )
            labels = {"workload": name, "interface": interface_name, "format": format or "default"}
            timers = {
                phase: time_phase(client, labels | {"phase": phase}, *sizes)
                for phase, sizes in phase_sizes.items()
            }
            client.create_table(name, load_batches[0].schema, KEY)
            interface.execute_batches(name, load_batches, timers["load"])
            results = interface.execute_batches(name, mixed_batches, timers["mixed"])
            for index, pair in enumerate(zip(results, expected.results, strict=True)):
                check_table(f"the result of batch {index}", *pair)
            records = interface.export_table(name, timers["export"])
            check_table("the export", records, expected.export)


def open_interface(
    name: str, settings: Settings, binary: Path, directory: Path, client: buftree.Client
) -> Interface:
    settings.file_directory.mkdir()
    if name == "cli":
        return CommandLine(binary, directory, settings)
    if name == "python":
        return PythonClient(client, settings)
    processes = client.get_status()["processes"]
    return PlainFlight(
        [item["address"] for item in processes if item["role"] == "gateway"], settings
    )


def wait_until_idle(client: buftree.Client) -> None:
    """Returns once the nodes have written less than 1 MiB within _IDLE_SECONDS."""
    written_bytes, previous_bytes = 0, -(1 << 20)
    while written_bytes - previous_bytes >= 1 << 20:
        time.sleep(_IDLE_SECONDS)
        previous_bytes = written_bytes
        processes = client.get_status()["processes"]
        written_bytes = sum(item["counters"].get("written_bytes", 0) for item in processes)


def run_light_load(arguments: argparse.Namespace) -> None:
    """Times one small batch after another, from its submission until its result."""
    workload = _LIGHT_LOAD.scale(arguments.scale)
    random = np.random.default_rng(arguments.seed)
    load_batches = workload.make_load_batches(random)
    mixed_batches = workload.make_mixed_batches(random)
    expected = ExpectedResults(load_batches, mixed_batches)
    delays: dict[str, list[float]] = {"ack": [], "result": []}
    with start_cluster(arguments, _SSD_OPTIONS) as directory, buftree.connect(directory) as client:
        client.create_table(_LIGHT_LOAD_NAME, load_batches[0].schema, KEY)
        client.submit_many(_LIGHT_LOAD_NAME, load_batches)
        wait_until_idle(client)
        session = client.open_session(_LIGHT_LOAD_NAME, resume=True)
        for index, batch in enumerate(mixed_batches):
            time.sleep(random.uniform(0, 0.1))
            start_time = time.perf_counter()
            sequence = session.submit(_LIGHT_LOAD_NAME, batch).sequence
            delays["ack"].append(time.perf_counter() - start_time)
            result = client.read_result(_LIGHT_LOAD_NAME, sequence)
            delays["result"].append(time.perf_counter() - start_time)
            client.confirm_results([sequence])
            check_table(f"the result of batch {index}", result, expected.results[index])
    print_figures(
        workload=_LIGHT_LOAD_NAME,
        batch_count=len(mixed_batches),
        **{
            f"{name}_p{rank}_seconds": np.percentile(seconds, rank)
            for name, seconds in delays.items()
            for rank in (50, 99, 100)
        },
    )


def main() -> None:
    names = [*WORKLOADS, _LIGHT_LOAD_NAME]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workloads", nargs="+", choices=names, default=names)
    parser.add_argument(
        "--interfaces", nargs="+", choices=_INTERFACE_NAMES, default=_INTERFACE_NAMES
    )
    parser.add_argument(
        "--formats",
        nargs="+",
        choices=FORMATS,
        default=[None],
        help="every interface reads such files; by default only the command line reads Parquet",
    )
    parser.add_argument("--columns", nargs="+", help="of results and exports, beside the key")
    parser.add_argument("--export-share", type=float, default=1, help="exports only a key range")
    parser.add_argument("--binary", type=Path, default=Path("build/release/buftree"))
    parser.add_argument("--dir", type=Path, help="the parent of the temporary clusters")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--scale", type=float, default=1, help="multiplies all row counts")
    parser.add_argument("--records", type=int, help="replaces the size of a workload's table")
    parser.add_argument("--memory", default="256MiB", help="of each server process")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    for name in arguments.workloads:
        if name == _LIGHT_LOAD_NAME:
            run_light_load(arguments)
        else:
            run_workload(arguments, name)


if __name__ == "__main__":
    main()
