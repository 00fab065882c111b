"""Times `execute_many` of several versions of the Python client, alternately, on one cluster.

    python -m benchmarks.python_pipeline --binary build/release/buftree OLD/python python

Each run is a new process with a new table. Every batch inserts rows and looks them up, and every
result is checked. Prints one JSON line per workload, with each client's seconds.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa


class Workload(NamedTuple):
    batch_count: int
    operation_count: int
    is_reader: bool = False
    loop_body_seconds: float = 0.0


_WORKLOADS = {
    "small": Workload(2000, 10),
    "medium": Workload(400, 10_000),
    "large": Workload(16, 500_000),
    "large_readers": Workload(4, 2_000_000, is_reader=True),
    "slow_loop_body": Workload(400, 10_000, loop_body_seconds=0.01),
}


def create_batch(index: int, operation_count: int) -> pa.Table:
    row_count = operation_count // 2
    ids = np.random.default_rng(index).integers(1 << 62, size=row_count)
    is_lookup = np.repeat([False, True], row_count)
    op_names = pa.DictionaryArray.from_arrays(is_lookup.astype(np.int8), ["insert", "lookup"])
    values = pa.array(np.tile(~ids, 2), mask=is_lookup)
    return pa.table({"op": op_names, "id": np.tile(ids, 2), "value": values})


def time_workload(cluster_directory: str, workload_name: str) -> None:
    # The parent process chooses the client through PYTHONPATH.
    import buftree

    workload = _WORKLOADS[workload_name]
    tables = [create_batch(i, workload.operation_count) for i in range(workload.batch_count)]

    def generate_batches() -> Iterator[buftree.Batch]:
        for table in tables:
            yield table.to_reader() if workload.is_reader else table

    with buftree.connect(cluster_directory) as client:
        client.create_table("records", tables[0].drop_columns("op").schema, ["id"])
        start_time = time.monotonic()
        results = client.execute_many("records", generate_batches())
        for result, table in zip(results, tables, strict=True):
            if not result["value"].equals(table["value"][: len(table) // 2]):
                raise RuntimeError(f"workload {workload_name} has a wrong result")
            if workload.loop_body_seconds:
                time.sleep(workload.loop_body_seconds)
        print(round(time.monotonic() - start_time, 2))
        client.drop_table("records")


def run_client(client_directory: Path, cluster_directory: str, workload_name: str) -> float:
    code = "import sys, benchmarks.python_pipeline as b; b.time_workload(*sys.argv[1:])"
    command = [sys.executable, "-c", code, cluster_directory, workload_name]
    environment = os.environ | {"PYTHONPATH": str(client_directory.resolve(strict=True))}
    return float(subprocess.check_output(command, env=environment))


def compare_clients(arguments: argparse.Namespace, workload_name: str) -> None:
    seconds: dict[str, list[float]] = {str(path): [] for path in arguments.client_directories}
    with tempfile.TemporaryDirectory() as root:
        directory = f"{root}/cluster"

        def run_cluster_command(*words: str) -> None:
            command = [arguments.binary, "cluster", *words, "--dir", directory]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

        try:
            run_cluster_command("start", "--nodes", "2")
            for path in arguments.client_directories * arguments.repeats:
                seconds[str(path)].append(run_client(path, directory, workload_name))
        finally:
            run_cluster_command("stop")
    print(json.dumps({"workload": workload_name, "seconds": seconds}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("client_directories", nargs="+", type=Path)
    parser.add_argument("--binary", default="build/release/buftree")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--workload", action="append", choices=_WORKLOADS)
    arguments = parser.parse_args()
    for workload_name in arguments.workload or _WORKLOADS:
        compare_clients(arguments, workload_name)


if __name__ == "__main__":
    main()
