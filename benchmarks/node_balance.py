"""Measures how evenly a workload loads the nodes of a local cluster of many small nodes.

Each scenario gets a new cluster, whose balancing thresholds are a sixteenth of the defaults, and
prints one JSON line. An imbalance is the largest node's bytes over the mean.

  flood    A table is loaded by full batches of Zipf merchants, and then gets as many again.
  trickle  The same, but the table begins with small batches, one at a time.
  sorted   The same, but the load is in key order.
  burst    `bench flood` inserts and deletes a burst in one range that is larger than its table.
  hot      `bench flood --hot append` begins on a table whose hot range is not striped.
"""

import argparse
import json
import random
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa

import buftree
from benchmarks.node_scaling import start_cluster

_SCHEMA = pa.schema({"merchant": pa.uint64(), "time": pa.int64(), "payload": pa.binary()})
_PAYLOAD_BYTES = 100
_MERCHANT_COUNT = 1_000_000
_BATCH_SIZE = 20_000
_TRICKLE_BATCH_SIZE = 200
_TRICKLE_RECORD_COUNT = 60_000
_POLL_SECONDS = 1
_DECISIONS = ("placing", "striping", "scattering", "moving")
_CLUSTER_OPTIONS = [
    "--memory=64MiB",
    "--disk-bandwidth=2MiB",
    "--result-deadline=20s",
    "--round-bytes-per-node=1MiB",
    "--cooling-bytes-per-node=256MiB",
    "--min-move-bytes=128KiB",
]

Status = dict[str, Any]


def get_status(binary: Path, directory: Path) -> Status:
    status: Status = json.loads(
        subprocess.check_output([binary, "status", "--cluster", directory, "--json"])
    )
    return status


def get_node_counters(status: Status, name: str) -> np.ndarray:
    nodes = [process for process in status["processes"] if process["role"] == "node"]
    return np.array([node["counters"].get(name, 0) for node in nodes])


def compute_imbalance(byte_counts: np.ndarray) -> float:
    return round(float(byte_counts.max() / byte_counts.mean()), 2)


def compute_applied_imbalance(before: Status, after: Status) -> float:
    first, last = (get_node_counters(status, "applied_bytes") for status in (before, after))
    return compute_imbalance(last - first)


def wait_until_applied(binary: Path, directory: Path) -> Status:
    while True:
        time.sleep(_POLL_SECONDS)
        status = get_status(binary, directory)
        if status["backlog_bytes"] == 0:
            return status


def make_records(generator: np.random.Generator, first_index: int, record_count: int) -> pa.Table:
    ranks = (_MERCHANT_COUNT ** generator.random(record_count)).astype(np.uint64)
    times = 1000 * np.arange(first_index, first_index + record_count)
    contents = pa.py_buffer(generator.bytes(record_count * _PAYLOAD_BYTES))
    payloads = pa.Array.from_buffers(pa.binary(_PAYLOAD_BYTES), record_count, [None, contents])
    merchants = ranks * np.uint64(0x9E3779B97F4A7C15)
    return pa.table([merchants, times, payloads.cast(pa.binary())], schema=_SCHEMA)


def split_records(records: pa.Table, batch_size: int) -> Iterator[pa.Table]:
    for offset in range(0, len(records), batch_size):
        yield records.slice(offset, batch_size)


def measure_growth(arguments: argparse.Namespace, scenario: str, directory: Path) -> Status:
    generator = np.random.default_rng(arguments.seed)
    record_count = arguments.records_per_node * arguments.nodes
    load = make_records(generator, 0, record_count)
    flood = make_records(generator, record_count, record_count)
    key_order = [("merchant", "ascending"), ("time", "ascending")]
    if scenario == "sorted":
        load = load.sort_by(key_order)
    trickle_count = _TRICKLE_RECORD_COUNT if scenario == "trickle" else 0
    with buftree.connect(str(directory)) as client:
        client.create_table("records", _SCHEMA, key=["merchant", "time"])
        empty, start_time = get_status(arguments.binary, directory), time.monotonic()
        for batch in split_records(load[:trickle_count], _TRICKLE_BATCH_SIZE):
            client.submit("records", batch)
        client.submit_many("records", split_records(load[trickle_count:], _BATCH_SIZE))
        loaded, load_time = wait_until_applied(arguments.binary, directory), time.monotonic()
        client.submit_many("records", split_records(flood, _BATCH_SIZE))
        flooded, flood_time = wait_until_applied(arguments.binary, directory), time.monotonic()
        with client.open_export("records") as export:
            exported = export.open_reader().read_all()
    expected = pa.concat_tables([load, flood]).sort_by(key_order)
    return {
        "load_imbalance": compute_applied_imbalance(empty, loaded),
        "flood_imbalance": compute_applied_imbalance(loaded, flooded),
        "stored_imbalance": compute_imbalance(get_node_counters(flooded, "stored_bytes")),
        "load_seconds": round(load_time - start_time),
        "flood_seconds": round(flood_time - load_time),
        "backfilled_bytes": int(get_node_counters(flooded, "backfilled_bytes").sum()),
        "shard_count": flooded["shard_count"],
        "is_exact": exported.cast(_SCHEMA).equals(expected),
    }


def make_flood_command(arguments: argparse.Namespace, directory: Path) -> list[str]:
    return [
        str(arguments.binary),
        "bench",
        "flood",
        f"--cluster={directory}",
        "--profile=none",
        "--json",
        f"--seed={arguments.seed}",
        f"--records-per-node={arguments.records_per_node}",
        f"--clients={max(arguments.nodes // 4, 1)}",
        "--batch-size=2000",
        "--drain-seconds=3",
        f"--seconds={arguments.seconds}",
        "--result-delay-bound=25s",
        *(["--shared-merchants"] if arguments.shared_merchants else []),
    ]


def measure_hot_range(arguments: argparse.Namespace, directory: Path) -> Status:
    command = [
        *make_flood_command(arguments, directory),
        f"--rate={arguments.hot_rate * arguments.nodes}",
        "--warmup-seconds=0",
        "--hot=append",
    ]
    copy_seconds = 0.0
    with subprocess.Popen(command, stdout=subprocess.PIPE) as flood:
        while True:
            start_time = time.monotonic()
            try:
                report = json.loads(flood.communicate(timeout=_POLL_SECONDS)[0])
                break
            except subprocess.TimeoutExpired:
                hot_ranges = get_status(arguments.binary, directory)["hot_ranges"]
            if any(hot_range["state"] == "migrating" for hot_range in hot_ranges):
                copy_seconds += time.monotonic() - start_time
    status = get_status(arguments.binary, directory)
    return {
        "imbalance": compute_imbalance(get_node_counters(status, "applied_bytes")),
        "copy_seconds": round(copy_seconds),
        **{name: round(value, 1) for name, value in report.items() if name.endswith("p99_seconds")},
        "is_exact": report["mismatch_count"] == 0,
    }


def measure_burst(arguments: argparse.Namespace, directory: Path) -> Status:
    command = [
        *make_flood_command(arguments, directory),
        f"--rate={100 * arguments.nodes}",
        "--warmup-seconds=5",
        "--burst=range",
        f"--burst-records={arguments.records_per_node * arguments.nodes * 5 // 4}",
    ]
    before = get_status(arguments.binary, directory)
    report = json.loads(subprocess.check_output(command))
    after = get_status(arguments.binary, directory)
    return {
        "imbalance": compute_applied_imbalance(before, after),
        "backfilled_bytes": int(get_node_counters(after, "backfilled_bytes").sum()),
        **{
            name: round(report["burst"]["inserts"][name], 1)
            for name in ("acknowledged_seconds", "applied_seconds", "checked_seconds")
        },
        "result_delay_p99_seconds": round(report["result_delay_p99_seconds"], 1),
        "is_exact": report["mismatch_count"] == 0,
    }


def count_decisions(directory: Path) -> dict[str, int]:
    log = "".join(path.read_text() for path in directory.rglob("coordinator*.log"))
    return {f"{verb}_count": log.count(f" info {verb} ") for verb in _DECISIONS}


def main() -> None:
    scenarios = ["flood", "trickle", "sorted", "burst", "hot"]
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--scenarios", nargs="+", choices=scenarios, default=scenarios)
    parser.add_argument("--nodes", type=int, default=64)
    parser.add_argument("--records-per-node", type=int, default=20_000)
    parser.add_argument("--seconds", type=int, default=30, help="of `bench flood`")
    parser.add_argument("--hot-rate", type=int, default=4000, help="operations/s per node in `hot`")
    parser.add_argument("--shared-merchants", action="store_true", help="for `bench flood`")
    parser.add_argument("--seed", type=int, default=random.randrange(2**32))
    parser.add_argument("--binary", type=Path, default=Path("build/release/buftree"))
    parser.add_argument("--dir", type=Path, help="the parent of the temporary clusters")
    parser.epilog = "Other options go to `buftree cluster start`."
    arguments, other_options = parser.parse_known_args()
    given_names = {option.partition("=")[0] for option in other_options}
    cluster_options = [
        f"--nodes={arguments.nodes}",
        f"--hosts={max(arguments.nodes // 4, 4)}",
        f"--gateways={max(arguments.nodes // 16, 2)}",
        *(option for option in _CLUSTER_OPTIONS if option.partition("=")[0] not in given_names),
        *other_options,
    ]
    for scenario in arguments.scenarios:
        with start_cluster(arguments.binary, arguments.dir, cluster_options) as directory:
            if scenario == "burst":
                figures = measure_burst(arguments, directory)
            elif scenario == "hot":
                figures = measure_hot_range(arguments, directory)
            else:
                figures = measure_growth(arguments, scenario, directory)
            figures |= count_decisions(directory)
        print(json.dumps({"scenario": scenario, "seed": arguments.seed, **figures}), flush=True)


if __name__ == "__main__":
    main()
