"""Times a pipelined stream of inserts with and without a hot range, from a cold start.

Its keys are strings and its records large, unlike those of `bench flood`. Each mode gets a new
cluster. With low disk caps the disks set the rate, even on a busy machine.
"""

import argparse
import json
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

import buftree
from benchmarks.caps import run_command

_SCHEMA = pa.schema({"account": pa.string(), "serial": pa.int64(), "payload": pa.binary()})
_BATCH_SIZE = 10_000
_HOT_FRACTION = 0.3
_INTERVAL_COUNT = 6


def make_batch(accounts: np.ndarray, serials: np.ndarray, payload_bytes: int) -> pa.Table:
    digits = pc.utf8_lpad(pa.array(accounts).cast(pa.string()), 9, "0")
    contents = pa.py_buffer(np.random.default_rng().bytes(len(accounts) * payload_bytes))
    payloads = pa.Array.from_buffers(pa.binary(payload_bytes), len(accounts), [None, contents])
    names = pc.binary_join_element_wise("eu-account-", digits, "")
    return pa.table([names, pa.array(serials), payloads.cast(pa.binary())], schema=_SCHEMA)


def generate_load(arguments: argparse.Namespace) -> Iterator[pa.Table]:
    accounts = np.random.default_rng(1).permutation(arguments.records)
    for begin in range(0, arguments.records, _BATCH_SIZE):
        part = accounts[begin : begin + _BATCH_SIZE]
        yield make_batch(part, np.zeros(len(part), np.int64), arguments.payload_bytes)


def generate_flood(arguments: argparse.Namespace, mode: str) -> Iterator[pa.Table]:
    """Overwrites loaded records. `fixed` favours some of them, and `append` adds to one account."""
    random = np.random.default_rng(2)
    hot_count = int(_HOT_FRACTION * _BATCH_SIZE)
    first_account = int(0.37 * arguments.records)
    range_size = int(arguments.range_fraction * arguments.records)
    end_time = time.monotonic() + arguments.seconds
    next_serial = 1
    while time.monotonic() < end_time:
        accounts = random.integers(arguments.records, size=_BATCH_SIZE)
        serials = np.zeros(_BATCH_SIZE, np.int64)
        if mode == "fixed":
            accounts[:hot_count] = first_account + random.integers(range_size, size=hot_count)
        elif mode == "append":
            accounts[:hot_count] = first_account
            serials[:hot_count] = np.arange(next_serial, next_serial + hot_count)
            next_serial += hot_count
        yield make_batch(accounts, serials, arguments.payload_bytes)


def measure_mode(arguments: argparse.Namespace, mode: str, directory: Path) -> dict[str, object]:
    acknowledgement_times: list[float] = []
    with buftree.connect(str(directory)) as client:
        client.create_table("accounts", _SCHEMA, key=["account", "serial"])
        client.submit_many("accounts", generate_load(arguments))
        time.sleep(arguments.idle_seconds)
        start_time = time.monotonic()
        client.submit_many(
            "accounts",
            generate_flood(arguments, mode),
            on_acknowledgement=lambda _: acknowledgement_times.append(time.monotonic()),
        )
    counts, _ = np.histogram(
        acknowledgement_times, _INTERVAL_COUNT, (start_time, start_time + arguments.seconds)
    )
    rates = counts * _BATCH_SIZE * _INTERVAL_COUNT / arguments.seconds
    log_lines = [
        line
        for path in directory.rglob("coordinator*.log")
        for line in path.read_text().split("\n")
    ]
    return {
        "mode": mode,
        "records_per_second": round(rates.mean()),
        "records_per_second_by_interval": [round(rate) for rate in rates],
        "decisions": [
            line
            for line in log_lines
            if any(f" {verb} " in line for verb in ("moving", "striping", "scattering"))
        ],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("build/release/buftree"))
    parser.add_argument("--modes", nargs="+", default=["none", "fixed", "append"])
    parser.add_argument("--records", type=int, default=1_000_000)
    parser.add_argument("--payload-bytes", type=int, default=400)
    parser.add_argument("--range-fraction", type=float, default=0.02)
    parser.add_argument("--idle-seconds", type=float, default=20)
    parser.add_argument("--seconds", type=float, default=90)
    parser.epilog = "Other options go to `buftree cluster start`."
    arguments, cluster_options = parser.parse_known_args()
    for mode in arguments.modes:
        with tempfile.TemporaryDirectory() as parent:
            directory = Path(parent, "cluster")
            run_command(arguments.binary, "cluster", "start", "--dir", directory, *cluster_options)
            try:
                print(json.dumps(measure_mode(arguments, mode, directory)), flush=True)
            finally:
                run_command(arguments.binary, "cluster", "stop", "--dir", directory)


if __name__ == "__main__":
    main()
