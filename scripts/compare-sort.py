#!/usr/bin/env python3
"""Times `buftree sort` against DuckDB, Parquet to Parquet, at equal cores and memory.

Example: scripts/compare-sort.py --rows 32000000 --cores 4 --memory-mib 1024
"""

import argparse
import functools
import json
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

# The flood's card transactions: 128 bytes, Zipf merchants, advancing timestamps with jitter.
PAYMENTS_QUERY = """
WITH seeds AS (
  SELECT i, hash(i, 'bits') AS bits, hash(i, 'card') % 10000000 AS card,
         hash(ceil(exp(hash(i, 'rank') / 2**64 * 14.3927 - 0.5772) - 0.5)::BIGINT) AS merchant
  FROM range({row_count}) AS indices(i))
SELECT merchant AS merchant_id,
       make_timestamp(1790000000000000 + i * 1000 + (hash(i, 'ts') % 3000000)::BIGINT)
         ::TIMESTAMPTZ AS ts,
       hash(i, 'txn') AS txn_id,
       unhex(md5(card::VARCHAR)) AS card_token,
       (1 + exp(4 + hash(i, 'amount') / 2**61))::UBIGINT AS amount,
       [840, 840, 978, 826][1 + (merchant % 4)::INT]::UINTEGER AS currency,
       (5000 + (merchant >> 8) % 300)::UINTEGER AS merchant_category,
       [840, 840, 276, 826][1 + (merchant % 4)::INT]::UINTEGER AS country,
       (hash(card, 'ip') >> 32)::UINTEGER AS ipv4,
       (merchant >> 16) % 99000000 + (bits >> 12) % 16 AS terminal_id,
       upper(md5(i::VARCHAR)[:6]) AS authorization_code,
       (CASE WHEN (bits >> 16) % 100 < 93 THEN 0 ELSE 1 + bits % 4 END)::UTINYINT AS status,
       ((bits >> 32) % 4)::UTINYINT AS entry_mode,
       hash(card, 'device') AS device_hash,
       upper(md5(merchant::VARCHAR)[:16 + (merchant % 15)::INT]) AS descriptor,
       (1000 * (hash(i, 'risk') / 2**64)**3)::UBIGINT AS risk_score
FROM seeds
"""

# In the style of TPC-H's lineitem: decimals, dates, few distinct strings and free text.
ORDERS_QUERY = """
WITH seeds AS (
  SELECT i, hash(i, 'bits') AS bits, DATE '1992-01-02' + (hash(i // 4) % 2400)::INT AS order_date,
         string_split('slow final ironic deposits above the even requests sleep bold accounts '
                      'haggle across pending packages nag express theodolites wake among', ' ')
           AS words
  FROM range({row_count}) AS indices(i))
SELECT i // 4 * 7 AS order_id, (hash(i, 'part') % 2000000)::BIGINT AS part_id,
       (hash(i, 'supplier') % 100000)::BIGINT AS supplier_id, (i % 4)::INT AS line_number,
       (1 + bits % 50)::DECIMAL(15, 2) AS quantity,
       (900 + hash(i, 'price') % 10000000 / 100)::DECIMAL(15, 2) AS price,
       ((bits >> 8) % 11 / 100)::DECIMAL(15, 2) AS discount,
       ['A', 'N', 'R'][1 + ((bits >> 16) % 3)::INT] AS return_flag,
       order_date + ((bits >> 20) % 120)::INT AS ship_date,
       order_date + ((bits >> 30) % 90)::INT AS commit_date,
       ['AIR', 'MAIL', 'RAIL', 'SHIP', 'TRUCK'][1 + ((bits >> 40) % 5)::INT] AS ship_mode,
       concat_ws(' ', words[1 + (hash(i, 1) % 20)::INT], words[1 + (hash(i, 2) % 20)::INT],
                 words[1 + (hash(i, 3) % 20)::INT], words[1 + (hash(i, 4) % 40)::INT]) AS comment
FROM seeds
"""

# Narrow rows with a text key, floats and nulls.
EVENTS_QUERY = """
SELECT 'user-' || hash(i, 'user') % 3000000 || '@example.com' AS email,
       make_timestamp(1790000000000000 + (hash(i, 'ts') % 86400000000)::BIGINT) AS ts,
       CASE WHEN hash(i, 'null') % 5 > 0 THEN hash(i, 'score') / 2**64 END AS score,
       CASE WHEN hash(i, 'flag') % 3 > 0 THEN i % 7 = 0 END AS is_flagged
FROM range({row_count}) AS indices(i)
"""

# The query and the key of each.
DATASETS = {
    "payments": (PAYMENTS_QUERY, "merchant_id,ts"),
    "orders": (ORDERS_QUERY, "ship_date,part_id"),
    "events": (EVENTS_QUERY, "email,ts"),
}

DUCKDB_PROGRAM = """
import sys, time, duckdb
connection = duckdb.connect()
start_time = time.monotonic()
connection.execute(sys.argv[1])
print(time.monotonic() - start_time)
"""


def quote_path(path: Path) -> str:
    return "'" + str(path).replace("'", "''") + "'"


def generate_input(path: Path, query: str) -> None:
    duckdb.execute("SET enable_progress_bar = false; SET TimeZone = 'UTC'")
    duckdb.execute(f"COPY ({query}) TO {quote_path(path)}")


def get_tree_memory_bytes(pid: int) -> int:
    """Returns the proportional set size of a process and its descendants."""
    try:
        lines = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()
        children = [
            int(child)
            for path in Path(f"/proc/{pid}/task").glob("*/children")
            for child in path.read_text().split()
        ]
    except OSError:
        return 0
    own_bytes = sum(int(line.split()[1]) << 10 for line in lines if line.startswith("Pss:"))
    return own_bytes + sum(map(get_tree_memory_bytes, children))


def measure_command(command: list[str], cores: list[int]) -> tuple[dict[str, float], str]:
    """Returns the figures of `command` with all its child processes, and its output."""
    start_time = time.monotonic()
    start_usage = os.times()
    peak_bytes = 0
    taskset = ["taskset", "--cpu-list", ",".join(map(str, cores))]
    environment = {name: text for name, text in os.environ.items() if name != "BUFTREE_CLUSTER"}
    with subprocess.Popen(
        taskset + command, stdout=subprocess.PIPE, text=True, env=environment
    ) as process:
        while True:
            try:
                output, _ = process.communicate(timeout=0.2)
                break
            except subprocess.TimeoutExpired:
                peak_bytes = max(peak_bytes, get_tree_memory_bytes(process.pid))
    if process.returncode != 0:
        sys.exit(f"{command[0]} failed with exit code {process.returncode}")
    usage = os.times()
    return {
        "seconds": time.monotonic() - start_time,
        "cpu_seconds": sum(usage[2:4]) - sum(start_usage[2:4]),
        "peak_mib": peak_bytes >> 20,
    }, output


def run_buftree(
    options: argparse.Namespace, input_path: Path, output: Path, binary: str
) -> dict[str, float]:
    command = [
        binary,
        "sort",
        str(input_path),
        "--key",
        options.key,
        "--output",
        str(output),
    ]
    command += ["--memory", f"{options.memory_mib}MiB", "--temp-dir", str(output.parent)]
    command += ["--compression", options.compression]
    return measure_command(command, options.core_list)[0]


def run_duckdb(
    options: argparse.Namespace, input_path: Path, output: Path, version: str
) -> dict[str, float]:
    """Leaves out Python's start-up. DuckDB neither syncs its output nor keeps ties in order."""
    output.mkdir()
    compression = {"zstd": "zstd, COMPRESSION_LEVEL 1", "snappy": "snappy"}[options.compression]
    statements = f"""
        SET enable_progress_bar = false; SET threads = {options.cores};
        SET memory_limit = '{options.memory_mib}MiB';
        SET temp_directory = {quote_path(output.parent / "duckdb-temp")};
        COPY (FROM {quote_path(input_path)} ORDER BY {options.key})
        TO {quote_path(output / "sorted.parquet")}
        (COMPRESSION {compression}, PARQUET_VERSION {version})"""
    command = [sys.executable, "-c", DUCKDB_PROGRAM, statements]
    figures, printed_seconds = measure_command(command, options.core_list)
    return figures | {"seconds": float(printed_seconds)}


def compute_digest(paths: list[Path]) -> object:
    """Returns the row count and a hash of all values that does not depend on the rows' order."""
    return duckdb.execute(
        "SELECT count(*), sum(hash(record)) FROM read_parquet(?) AS record", [list(map(str, paths))]
    ).fetchone()


def check_output(output: Path, key_names: list[str], expected_digest: object) -> None:
    paths = sorted(output.glob("*.parquet"))
    if compute_digest(paths) != expected_digest:
        sys.exit(f"the rows in {output} differ from the input")
    last_row: list[pa.RecordBatch] = []
    for path in paths:
        for rows in pq.ParquetFile(path).iter_batches(1 << 20, columns=key_names):
            keys = pa.Table.from_batches([*last_row, rows]).select(key_names)
            # Whether each row is at most the next one, in the columns so far.
            is_ordered = pa.scalar(True)
            for column in reversed(keys.columns):
                first, second = column[:-1], column[1:]
                is_ordered = pc.if_else(pc.equal(first, second), is_ordered, pc.less(first, second))
            if not pc.all(is_ordered, min_count=0).as_py():
                sys.exit(f"{path} is out of order")
            last_row = [rows[-1:]]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    default_binary = Path(__file__).parent.parent / "build/release/buftree"
    parser.add_argument("--binary", default=str(default_binary))
    parser.add_argument("--baseline", help="another buftree binary, timed alternately")
    parser.add_argument("--rows", type=int, default=8_000_000)
    parser.add_argument("--dataset", choices=DATASETS, default="payments")
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--memory-mib", type=int, default=4096)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--compression", choices=["snappy", "zstd"], default="zstd")
    parser.add_argument("--dir", help="the parent of the temporary directory")
    options = parser.parse_args()
    options.core_list = sorted(os.sched_getaffinity(0))[-options.cores :]
    options.query, options.key = DATASETS[options.dataset]
    return options


def main() -> None:
    options = parse_options()
    runners: dict[str, Callable[[argparse.Namespace, Path, Path], dict[str, float]]] = {
        "buftree": functools.partial(run_buftree, binary=options.binary),
        "duckdb": functools.partial(run_duckdb, version="V1"),
        # With delta encodings, as in the output of buftree.
        "duckdb V2": functools.partial(run_duckdb, version="V2"),
    }
    if options.baseline:
        runners["baseline"] = functools.partial(run_buftree, binary=options.baseline)
    seconds: dict[str, list[float]] = {name: [] for name in runners}
    with tempfile.TemporaryDirectory(dir=options.dir) as directory:
        input_path, output = Path(directory, "input.parquet"), Path(directory, "output")
        generate_input(input_path, options.query.format(row_count=options.rows))
        expected_digest = compute_digest([input_path])
        for _ in range(options.repeats):
            for name, run_sort in runners.items():
                os.sync()
                figures = run_sort(options, input_path, output)
                figures["output_mib"] = sum(path.stat().st_size for path in output.iterdir()) >> 20
                check_output(output, options.key.split(","), expected_digest)
                shutil.rmtree(output)
                seconds[name].append(figures["seconds"])
                print(name, json.dumps({key: round(value, 2) for key, value in figures.items()}))
    medians = {name: statistics.median(values) for name, values in seconds.items()}
    duckdb_median = min(medians["duckdb"], medians["duckdb V2"])
    for name, median in medians.items():
        print(
            f"{name}: median {median:.2f} s ({min(seconds[name]):.2f} to {max(seconds[name]):.2f}),"
            f" {duckdb_median / median:.2f} times the faster DuckDB's speed"
        )


if __name__ == "__main__":
    main()
