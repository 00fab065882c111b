"""Measures slow and paused readers of results on capped disks whose sweep is busy.

    python -m benchmarks.slow_readers build/release/buftree /tmp/slow-readers

Each case restarts a local cluster of two nodes, and prints one line of JSON. Another client sends
lookups throughout, so a suspended query waits for a whole cycle of the sweep.
"""

import argparse
import json
import shutil
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
from pyarrow import flight

import buftree

_MIB = 2**20
_TABLE = "records"
_PAYLOAD_BYTES = 512
_SCHEMA = pa.schema({"id": pa.int64(), "payload": pa.binary(_PAYLOAD_BYTES)})
_BATCH_RECORD_COUNT = 30_000
_RECORD_COUNT = 10 * _BATCH_RECORD_COUNT
_MERGE_SECONDS = 20
_BACKGROUND_LOOKUP_COUNT = 5000
_BACKGROUND_INTERVAL_SECONDS = 2
_PAUSED_READER_COUNT = 100
_COUNTERS = ("sweep_read_bytes", "result_spool_written_bytes")


def _load_records(client: buftree.Client) -> None:
    random = np.random.default_rng()
    client.create_table(_TABLE, _SCHEMA, ["id"])
    for ids in np.split(random.permutation(_RECORD_COUNT), _RECORD_COUNT // _BATCH_RECORD_COUNT):
        contents = pa.py_buffer(random.bytes(len(ids) * _PAYLOAD_BYTES))
        payloads = pa.Array.from_buffers(_SCHEMA.types[1], len(ids), [None, contents])
        client.submit(_TABLE, pa.table([pa.array(ids), payloads], _SCHEMA))
    time.sleep(_MERGE_SECONDS)


def _create_lookups(count: int) -> pa.Table:
    ids = np.random.default_rng().integers(_RECORD_COUNT, size=count)
    return pa.table({"op": pa.repeat("lookup", count), "id": ids})


def _create_range(record_count: int) -> pa.Table:
    return pa.table({"op": ["range"], "id": [0], "end_id": [record_count]})


def _open_result(client: buftree.Client, queries: pa.Table) -> flight.FlightStreamReader:
    sequence = client.submit(_TABLE, queries).sequence
    gateway = next(item for item in client.get_status()["processes"] if item["role"] == "gateway")
    ticket = json.dumps({"type": "results", "table": _TABLE, "sequences": [sequence]})
    return flight.connect(f"grpc://{gateway['address']}").do_get(flight.Ticket(ticket))


def _read_result(
    reader: flight.FlightStreamReader, row_count: int, pause_bytes: int, pause_seconds: float
) -> None:
    """Reads `row_count` distinct rows, and sleeps for `pause_seconds` after each `pause_bytes`."""
    rows: set[tuple[int, int]] = set()
    byte_count = 0
    for message in reader:
        rows.update(
            zip(message.data["op_index"].to_pylist(), message.data["id"].to_pylist(), strict=True)
        )
        pause_count, byte_count = divmod(byte_count + message.data.nbytes, pause_bytes)
        time.sleep(pause_count * pause_seconds)
    if len(rows) != row_count:
        raise RuntimeError(f"the result has {len(rows)} rows instead of {row_count}")


def read_range_slowly(client: buftree.Client, mebibytes_per_second: float) -> None:
    reader = _open_result(client, _create_range(_RECORD_COUNT))
    _read_result(reader, _RECORD_COUNT, pause_bytes=_MIB, pause_seconds=1 / mebibytes_per_second)


def read_lookups_with_pauses(client: buftree.Client) -> None:
    lookup_count = _RECORD_COUNT // 2
    reader = _open_result(client, _create_lookups(lookup_count))
    _read_result(reader, lookup_count, pause_bytes=16 * _MIB, pause_seconds=4)


def read_beside_paused_readers(client: buftree.Client) -> None:
    queries = _create_range(_RECORD_COUNT // 10)
    paused_readers = [_open_result(client, queries) for _ in range(_PAUSED_READER_COUNT)]
    _read_result(_open_result(client, queries), _RECORD_COUNT // 10, _MIB, pause_seconds=0)
    for reader in paused_readers:
        reader.cancel()


def _measure_seconds(call: Callable[[], object]) -> float:
    start_time = time.monotonic()
    call()
    return round(time.monotonic() - start_time, 1)


def _measure_background_lookups(client: buftree.Client, is_stopped: threading.Event) -> float:
    """Returns the longest delay of a result."""

    def run_lookups() -> None:
        client.execute(_TABLE, _create_lookups(_BACKGROUND_LOOKUP_COUNT))

    delays: list[Future[float]] = []
    with ThreadPoolExecutor(64) as executor:
        while not is_stopped.wait(_BACKGROUND_INTERVAL_SECONDS if delays else 0):
            delays.append(executor.submit(_measure_seconds, run_lookups))
    return max(delay.result() for delay in delays)


def _measure_case(
    client: buftree.Client, case: Callable[[buftree.Client], None]
) -> dict[str, float]:
    is_stopped = threading.Event()
    with ThreadPoolExecutor(1) as executor:
        other_delay = executor.submit(_measure_background_lookups, client, is_stopped)
        try:
            time.sleep(2 * _BACKGROUND_INTERVAL_SECONDS)
            figures = {"seconds": _measure_seconds(lambda: case(client))}
        finally:
            is_stopped.set()
    figures["other_delay_seconds"] = other_delay.result()
    nodes = [
        item["counters"] for item in client.get_status()["processes"] if item["role"] == "node"
    ]
    for name in _COUNTERS:
        figures[name] = sum(node.get(name, 0) for node in nodes)
    figures["peak_memory_bytes"] = max(node["peak_memory_bytes"] for node in nodes)
    return figures


def main() -> None:
    cases: dict[str, Callable[[buftree.Client], None]] = {
        "slow": lambda client: read_range_slowly(client, arguments.reader_mebibytes_per_second),
        "pausing": read_lookups_with_pauses,
        "paused": read_beside_paused_readers,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("directory", type=Path, help="must not exist")
    parser.add_argument("--cases", nargs="+", choices=cases, default=list(cases))
    parser.add_argument("--memory", default="128MiB")
    parser.add_argument("--disk-bandwidth", default="8MiB")
    parser.add_argument("--reader-mebibytes-per-second", type=float, default=2.5)
    arguments = parser.parse_args()

    def run_command(*options: str) -> None:
        command = [str(arguments.binary), "cluster", *options, "--dir", str(arguments.directory)]
        subprocess.run(command, check=True, capture_output=True)

    arguments.directory.mkdir()
    try:
        run_command("start", "--nodes=2", f"--memory={arguments.memory}", "--flush-interval=5s")
        with buftree.connect(arguments.directory) as client:
            _load_records(client)
        for name in arguments.cases:
            run_command("stop")
            run_command("start", f"--disk-bandwidth={arguments.disk_bandwidth}", "--disk-iops=100")
            with buftree.connect(arguments.directory) as client:
                print(json.dumps({"case": name, **_measure_case(client, cases[name])}), flush=True)
    finally:
        run_command("stop")
        shutil.rmtree(arguments.directory)


if __name__ == "__main__":
    main()
