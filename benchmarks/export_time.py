"""Times exports of striped and unstriped tables on capped disks, with several builds in turn.

    python -m benchmarks.export_time /tmp/export-time old/buftree build/release/buftree

Each build loads a new local cluster, and prints one line of JSON for each export. Without
--settle-seconds, the first export meets many runs and their merges, as after a flood.
"""

import argparse
import functools
import itertools
import json
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
from pyarrow import flight

import buftree

_MIB = 2**20
_DISK_BYTES_PER_SECOND = 8 * _MIB
# Half of a payload is random, so that rows compress as those of `bench flood` do.
_PAYLOAD_BYTES = 512
_SCHEMA = pa.schema(
    {"merchant": pa.int64(), "id": pa.int64(), "payload": pa.binary(_PAYLOAD_BYTES)}
)
_BATCH_RECORD_COUNT = 50_000
_TABLES = ("striped", "unstriped", "mixed")
_MERCHANT_COUNT = 250
# The counters of the status document lag by up to this time.
_COUNTER_DELAY_SECONDS = 2


def _create_merchants(table: str, row_count: int, random: np.random.Generator) -> pa.Array:
    """In `mixed`, adjacent merchants have half of the records, like a rank of `bench flood`."""
    merchants = random.integers(1, 2**20, size=row_count) * 2**42
    if table == "striped":
        merchants[:] = 0
    elif table == "mixed":
        merchants[::2] = random.integers(_MERCHANT_COUNT, size=len(merchants[::2]))
    return pa.array(merchants)


def _load_tables(client: buftree.Client, tables: list[str], record_count: int) -> None:
    random = np.random.default_rng(1)
    for table in tables:
        client.create_table(table, _SCHEMA, ["merchant", "id"])
        for ids in np.array_split(np.arange(record_count), record_count // _BATCH_RECORD_COUNT):
            contents = random.integers(256, size=(len(ids), _PAYLOAD_BYTES), dtype=np.uint8)
            contents[:, _PAYLOAD_BYTES // 2 :] = 0
            buffers = [None, pa.py_buffer(contents.tobytes())]
            payloads = pa.Array.from_buffers(_SCHEMA.types[-1], len(ids), buffers)
            merchants = _create_merchants(table, len(ids), random)
            client.submit(table, pa.table([merchants, pa.array(ids), payloads], _SCHEMA))
    while client.get_status()["backlog_bytes"] > 0:
        time.sleep(1)


def export_with_cli(binary: Path, directory: Path, table: str, thread_count: int) -> int:
    with tempfile.TemporaryDirectory(dir=directory) as output_directory:
        command = [str(binary), "export", table, "--cluster", str(directory)]
        command += ["--output", output_directory, f"--threads={thread_count}"]
        subprocess.run(command, check=True, capture_output=True)
        return int(json.loads(Path(output_directory, "_manifest.json").read_text())["row_count"])


def export_with_python(_binary: Path, directory: Path, table: str, _thread_count: int) -> int:
    with buftree.connect(directory) as client, client.open_export(table) as export:
        return sum(rows.num_rows for rows in export.open_reader())


def export_with_flight(_binary: Path, directory: Path, table: str, thread_count: int) -> int:
    with buftree.connect(directory) as client:
        processes = client.get_status()["processes"]
    addresses = [item["address"] for item in processes if item["role"] == "gateway"]
    gateways = [flight.connect(f"grpc://{address}") for address in addresses]
    endpoints = gateways[0].get_flight_info(flight.FlightDescriptor.for_path(table)).endpoints

    def count_rows(gateway: flight.FlightClient, endpoint: flight.FlightEndpoint) -> int:
        return sum(message.data.num_rows for message in gateway.do_get(endpoint.ticket))

    with ThreadPoolExecutor(thread_count) as executor:
        return sum(executor.map(count_rows, itertools.cycle(gateways), endpoints))


def _sum_counters(client: buftree.Client) -> dict[str, int]:
    time.sleep(_COUNTER_DELAY_SECONDS)
    processes = client.get_status()["processes"]
    return {
        name: sum(item["counters"].get(name, 0) for item in processes)
        for name in ("export_read_bytes", "export_read_count", "cpu_microseconds")
    }


def _measure_export(
    client: buftree.Client, table: str, node_count: int, export: Callable[[], int]
) -> dict[str, float]:
    before = _sum_counters(client)
    start_time = time.monotonic()
    row_count = export()
    seconds = time.monotonic() - start_time
    changes = {name: count - before[name] for name, count in _sum_counters(client).items()}
    status = client.get_status()
    stored_bytes = next(item for item in status["tables"] if item["table"] == table)["stored_bytes"]
    return {
        "seconds": round(seconds, 1),
        "disk_seconds": round(stored_bytes / node_count / _DISK_BYTES_PER_SECOND, 1),
        "read_ratio": round(changes["export_read_bytes"] / stored_bytes, 2),
        "read_count": changes["export_read_count"],
        "server_cpu_seconds": round(changes["cpu_microseconds"] / 1e6, 1),
        "peak_mebibytes": max(
            item["counters"].get("peak_memory_bytes", 0) // _MIB for item in status["processes"]
        ),
        "row_count": row_count,
        "stripe_count": sum(
            item["stripe_count"] for item in status["hot_ranges"] if item["table"] == table
        ),
    }


def main() -> None:
    clients = {"cli": export_with_cli, "python": export_with_python, "flight": export_with_flight}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="must not exist")
    parser.add_argument("binaries", nargs="+", type=Path)
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--gateways", type=int, default=4)
    parser.add_argument("--records-per-node", type=int, default=300_000)
    parser.add_argument("--tables", nargs="+", choices=_TABLES, default=_TABLES)
    parser.add_argument("--clients", nargs="+", choices=clients, default=list(clients))
    parser.add_argument("--threads", nargs="+", type=int, default=[32])
    parser.add_argument("--settle-seconds", type=float, default=0)
    arguments = parser.parse_args()
    directory = arguments.directory

    def run_command(binary: Path, *options: str) -> None:
        command = [str(binary), "cluster", *options, "--dir", str(directory)]
        subprocess.run(command, check=True, capture_output=True)

    options = [f"--nodes={arguments.nodes}", f"--gateways={arguments.gateways}"]
    options += [f"--disk-bandwidth={_DISK_BYTES_PER_SECOND}", "--disk-iops=200"]
    cases = list(itertools.product(arguments.tables, arguments.clients, arguments.threads))
    for binary in arguments.binaries:
        directory.mkdir()
        try:
            run_command(binary, "start", *options, "--flush-interval=1s")
            with buftree.connect(directory) as client:
                _load_tables(client, arguments.tables, arguments.nodes * arguments.records_per_node)
                time.sleep(arguments.settle_seconds)
                for table, name, thread_count in cases:
                    export = functools.partial(
                        clients[name], binary, directory, table, thread_count
                    )
                    figures = _measure_export(client, table, arguments.nodes, export)
                    case = {"table": table, "client": name, "thread_count": thread_count}
                    print(json.dumps({"binary": str(binary), **case, **figures}), flush=True)
        finally:
            run_command(binary, "stop")
            shutil.rmtree(directory)


if __name__ == "__main__":
    main()
