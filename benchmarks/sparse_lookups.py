"""Measures what lookups of falling sparseness read on one node, while updates arrive.

    PYTHONPATH=python python -m benchmarks.sparse_lookups build/release/buftree /tmp/sparse

Checks every row, and prints one line of JSON per batch. The directory must be on a real disk.
"""

import argparse
import json
import shutil
import threading
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

import buftree
from benchmarks.failures.cluster import Cluster

_TABLE = "records"
# A record has 128 bytes, of which about 50 do not compress.
_RANDOM_COLUMN_COUNT = 6
_VALUE_COLUMN_COUNT = 15
_LOAD_BATCH_SIZE = 200_000
_UPDATE_INTERVAL_SECONDS = 0.25
_RECORDS_PER_LOOKUP = (27_000, 2_700, 270)
# The counters of the status document lag.
_COUNTER_DELAY_SECONDS = 1


def _create_records(ids: NDArray[np.int64]) -> pa.Table:
    columns = {"id": pa.array(ids)}
    words = ids.astype(np.uint64)
    for index in range(_VALUE_COLUMN_COUNT):
        words = (words ^ (words >> np.uint64(31))) * np.uint64(0x9E3779B97F4A7C15)
        values = words if index < _RANDOM_COLUMN_COUNT else words >> np.uint64(63)
        columns[f"value{index}"] = pa.array(values)
    return pa.table(columns)


def _get_node_counters(cluster: Cluster) -> dict[str, int]:
    time.sleep(_COUNTER_DELAY_SECONDS)
    return dict(cluster.find_processes(role="node")[0]["counters"])


def _load_records(cluster: Cluster, record_count: int) -> None:
    with cluster.connect() as client:
        client.create_table(_TABLE, _create_records(np.arange(1)).schema, ["id"])
        for first_id in range(0, record_count, _LOAD_BATCH_SIZE):
            end_id = min(first_id + _LOAD_BATCH_SIZE, record_count)
            client.submit(_TABLE, _create_records(np.arange(first_id, end_id)))
    while (counters := _get_node_counters(cluster))["buffered_bytes"] > counters["leaf_bytes"] / 16:
        pass


def _overwrite_records(client: buftree.Client, record_count: int, update_count: int) -> None:
    ids = np.random.default_rng().integers(record_count, size=update_count)
    client.submit(_TABLE, _create_records(ids))


def _measure_lookups(cluster: Cluster, record_count: int, lookup_count: int) -> dict[str, float]:
    ids = np.sort(np.random.default_rng().integers(record_count, size=lookup_count))
    lookups = pa.table({"op": pa.repeat("lookup", lookup_count), "id": ids})
    before = _get_node_counters(cluster)
    with cluster.connect() as client:
        start_time = time.monotonic()
        rows = client.execute(_TABLE, lookups)
        seconds = time.monotonic() - start_time
    expected = _create_records(ids)
    if any(rows[name] != expected[name] for name in expected.column_names):
        raise RuntimeError(f"the rows of {lookup_count} lookups differ from the records")
    after = _get_node_counters(cluster)
    names = ("read_bytes", "sweep_read_bytes", "sweep_read_count", "cpu_microseconds")
    return {
        "lookup_count": lookup_count,
        "seconds": round(seconds, 2),
        **{name: after.get(name, 0) - before.get(name, 0) for name in names},
        **{name: after[name] for name in ("leaf_bytes", "buffered_bytes")},
    }


def _run_measurements(cluster: Cluster, record_count: int) -> None:
    has_ended = threading.Event()
    with cluster.connect() as client:
        for _ in range(record_count // 4 // _LOAD_BATCH_SIZE):
            _overwrite_records(client, record_count, _LOAD_BATCH_SIZE)

        def prevent_idle_merges() -> None:
            while not has_ended.wait(_UPDATE_INTERVAL_SECONDS):
                _overwrite_records(client, record_count, 15_000)

        writer = threading.Thread(target=prevent_idle_merges)
        writer.start()
        try:
            for divisor in _RECORDS_PER_LOOKUP:
                figures = _measure_lookups(cluster, record_count, record_count // divisor)
                print(json.dumps(figures), flush=True)
        finally:
            has_ended.set()
            writer.join()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("directory", type=Path, help="must not exist; removed afterwards")
    parser.add_argument("--records", type=int, default=80_000_000)
    parser.add_argument("--memory", default="500MiB")
    arguments = parser.parse_args()
    arguments.directory.mkdir()
    try:
        with Cluster(arguments.binary, arguments.directory / "cluster") as cluster:
            cluster.run_cluster_command(
                "start",
                *("--nodes=1", "--hosts=1", "--gateways=1", "--replication-factor=1"),
                *("--threads=6", "--flush-interval=1s", "--result-deadline=900s"),
                f"--memory={arguments.memory}",
            )
            _load_records(cluster, arguments.records)
            _run_measurements(cluster, arguments.records)
    finally:
        shutil.rmtree(arguments.directory)


if __name__ == "__main__":
    main()
