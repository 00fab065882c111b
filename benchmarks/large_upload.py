"""Measures how long one gateway takes to acknowledge one large batch of inserts.

Each binary gets a new local cluster in each run, and the binaries alternate.
"""

import argparse
import itertools
import json
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa

import buftree
from benchmarks.caps import run_command

_KEY = ["merchant_id", "ts"]


def create_rows(row_count: int) -> pa.Table:
    """Returns rows of about 100 bytes in random key order."""
    generator = np.random.default_rng(1)
    columns = {"merchant_id": generator.zipf(1.2, row_count) % 10**6, "ts": np.arange(row_count)}
    for index in range(9):
        columns[f"value{index}"] = generator.integers(0, 10 ** (index + 1), row_count)
    cities = pa.array([f"city {index}" for index in range(1000)])
    return pa.table({**columns, "city": cities.take(columns["value2"])})


def time_upload(arguments: argparse.Namespace, binary: Path, rows: pa.Table) -> float:
    with tempfile.TemporaryDirectory(dir=arguments.parent_directory) as parent:
        directory = Path(parent) / "cluster"
        try:
            run_command(binary, "cluster", "start", "--dir", directory, *arguments.cluster_options)
            with buftree.connect(str(directory)) as client:
                client.create_table("payments", rows.schema, _KEY)
                start_time = time.monotonic()
                client.submit("payments", rows)
                return time.monotonic() - start_time
        finally:
            run_command(binary, "cluster", "stop", "--dir", directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, action="append", required=True, help="repeatable")
    parser.add_argument("--rows", type=int, default=10_000_000)
    parser.add_argument("--runs", type=int, default=3, help="clusters per binary")
    parser.add_argument("--parent-directory", type=Path, help="of the clusters")
    parser.add_argument("cluster_options", nargs="*", help="for `cluster start`, after `--`")
    arguments = parser.parse_args()

    rows = create_rows(arguments.rows)
    for _, binary in itertools.product(range(arguments.runs), arguments.binary):
        seconds = round(time_upload(arguments, binary, rows), 3)
        print(json.dumps({"binary": str(binary), "seconds": seconds}), flush=True)


if __name__ == "__main__":
    main()
