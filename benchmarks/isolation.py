"""Measures what one client's huge result or unconfirmed lookup costs the others.

    python -m benchmarks.isolation build/release/buftree /tmp/isolation

Each case runs on a new local cluster of two nodes, and prints one line of JSON.
"""

import argparse
import contextlib
import json
import shutil
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np
import pyarrow as pa
from pyarrow import flight

import buftree

_PAYLOAD_BYTES = 512
_SCHEMA = pa.schema({"id": pa.int64(), "payload": pa.binary(_PAYLOAD_BYTES)})
_RECORD_COUNT = 48_000
_RANGE_COUNT = 3000
_OVERWRITE_COUNT = 25
_TIMEOUT_SECONDS = 15

Figures = dict[str, float | None]


def _create_records() -> pa.Table:
    contents = pa.py_buffer(np.random.default_rng().bytes(_RECORD_COUNT * _PAYLOAD_BYTES))
    payloads = pa.Array.from_buffers(_SCHEMA.types[1], _RECORD_COUNT, [None, contents])
    return pa.table([pa.array(range(_RECORD_COUNT)), payloads], _SCHEMA)


def _create_lookups(count: int) -> pa.Table:
    return pa.table({"op": pa.repeat("lookup", count), "id": np.arange(count)})


def _sum_mebibytes(client: buftree.Client, counter: str) -> float:
    processes = client.get_status()["processes"]
    return round(float(sum(item["counters"].get(counter, 0) for item in processes)) / 2**20, 1)


def _measure_other_delay(client: buftree.Client) -> float | None:
    """Returns None after the timeout. The lookups are too many to pass the sweep."""
    thread = threading.Thread(
        target=client.execute, args=("other", _create_lookups(200_000)), daemon=True
    )
    start_time = time.monotonic()
    thread.start()
    thread.join(_TIMEOUT_SECONDS)
    return None if thread.is_alive() else round(time.monotonic() - start_time, 1)


def _open_huge_result(client: buftree.Client) -> tuple[int, flight.FlightStreamReader]:
    ranges = pa.table({"op": pa.repeat("range", _RANGE_COUNT), "id": pa.nulls(_RANGE_COUNT)})
    sequence = client.submit("records", ranges).sequence
    gateway = next(item for item in client.get_status()["processes"] if item["role"] == "gateway")
    ticket = json.dumps({"type": "results", "table": "records", "sequences": [sequence]})
    return sequence, flight.connect(f"grpc://{gateway['address']}").do_get(flight.Ticket(ticket))


def measure_cancelled_batch(client: buftree.Client) -> Figures:
    sequence, reader = _open_huge_result(client)
    time.sleep(2)
    reader.cancel()
    client.confirm_results([sequence])
    client.drop_table("records")
    return {"other_delay_seconds": _measure_other_delay(client)}


def measure_stalled_reader(client: buftree.Client) -> Figures:
    _, reader = _open_huge_result(client)
    time.sleep(5)
    figures = {
        "spooled_mebibytes": _sum_mebibytes(client, "spooled_bytes"),
        "other_delay_seconds": _measure_other_delay(client),
    }
    reader.cancel()
    return figures


def measure_fast_reader(client: buftree.Client) -> Figures:
    _, reader = _open_huge_result(client)
    byte_count = 0

    def read_rows() -> None:
        nonlocal byte_count
        with contextlib.suppress(flight.FlightError):
            for message in reader:
                byte_count += message.data.nbytes

    threading.Thread(target=read_rows, daemon=True).start()
    time.sleep(5)
    figures = {
        "mebibytes_per_second": round(byte_count / 5 / 2**20, 1),
        "other_delay_seconds": _measure_other_delay(client),
    }
    reader.cancel()
    return figures


def measure_unconfirmed_lookup(client: buftree.Client) -> Figures:
    client.submit("other", _create_lookups(1))
    for _ in range(_OVERWRITE_COUNT):
        client.submit("records", _create_records())
    time.sleep(90)
    return {"tree_mebibytes": _sum_mebibytes(client, "tree_disk_bytes")}


@contextlib.contextmanager
def _start_cluster(binary: Path, directory: Path) -> Iterator[buftree.Client]:
    def run_command(*arguments: str) -> None:
        command = [str(binary), "cluster", *arguments, "--dir", str(directory)]
        subprocess.run(command, check=True, capture_output=True)

    directory.mkdir()
    try:
        run_command("start", "--nodes", "2")
        client = buftree.connect(directory)
        for table in ("other", "records"):
            client.create_table(table, _SCHEMA, ["id"])
        client.submit("records", _create_records())
        yield client
    finally:
        run_command("stop")
        shutil.rmtree(directory)


def main() -> None:
    cases: dict[str, Callable[[buftree.Client], Figures]] = {
        "cancelled": measure_cancelled_batch,
        "stalled": measure_stalled_reader,
        "fast": measure_fast_reader,
        "unconfirmed": measure_unconfirmed_lookup,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("directory", type=Path, help="must not exist")
    parser.add_argument("--cases", nargs="+", choices=cases, default=list(cases))
    arguments = parser.parse_args()
    for name in arguments.cases:
        with _start_cluster(arguments.binary, arguments.directory) as client:
            print(json.dumps({"case": name, **cases[name](client)}), flush=True)


if __name__ == "__main__":
    main()
