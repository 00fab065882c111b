"""Loads a synthetic table of card payments with text columns into a new cluster with `hdd` caps.

Prints the rate, and the bytes written and the nodes' CPU time per insert.
"""

import argparse
import json
import tempfile
import time
from pathlib import Path

import duckdb

from benchmarks.caps import run_command
from benchmarks.export_rate import list_node_counters

_BATCH_ROW_COUNT = 100_000
# The counters of the status document lag by up to this time.
_COUNTER_DELAY_SECONDS = 2
_CLUSTER_OPTIONS = "--nodes 2 --hosts 2 --memory 256MiB --disk-bandwidth 32MiB --disk-iops 200"

# `word(seed, count)` is one of `count` words of 2 to 4 syllables.
_MACROS = """
CREATE MACRO draw(seed, count) AS (hash(seed) % count)::BIGINT;
CREATE MACRO syllable(seed) AS
    'bcdfghklmnprstvw'[1 + draw(seed || 'c', 16)] || 'aeiou'[1 + draw(seed || 'v', 5)];
CREATE MACRO spell(id) AS syllable(id || 'a') || syllable(id || 'b')
    || left(syllable(id || 'x') || syllable(id || 'y'), 2 * draw(id || 'n', 3));
CREATE MACRO word(seed, count) AS spell(draw(seed, count) || '/' || count);
"""

# Merchants are log-uniform among 10,000. Each has 2,000 customers among 1,000,000.
_PAYMENTS = """
WITH merchants AS (
    SELECT range AS id, floor(pow(10000, draw(range || 'm', 1000000) / 1e6))::BIGINT AS shop
    FROM range($first_row, $end_row)
), payments AS (
    SELECT *, draw(shop || '/' || draw(id || 'c', 2000), 1000000) AS customer FROM merchants
)
SELECT word(shop || 'a', 5000) || ' and ' || word(shop || 'b', 5000) || ' Ltd' AS merchant,
    make_timestamp((1600000000 + id // 10) * 1000000) AS paid_at,
    md5(id::VARCHAR) AS transaction_id,
    4000000000000000 + draw(customer || 'k', 1000000000000000) AS card_number,
    word(shop || 'g', 14) || '_goods' AS category,
    (draw(id || 'a', 30000) / 100)::DECIMAL(12, 2) AS amount,
    word(customer || 'f', 400) AS first_name,
    word(customer || 'l', 3000) AS last_name,
    draw(customer || 'h', 9999) || ' ' || word(customer || 's', 2000) || ' Street' AS street,
    word(customer || 't', 900) AS city,
    word(customer || 'j', 500) || ' engineer' AS job,
    DATE '1940-01-01' + draw(customer || 'd', 23000)::INTEGER AS birth_date,
    (250000 + draw(customer || 'y', 240000)) / 1e4 AS latitude,
    (-1240000 + draw(customer || 'x', 570000)) / 1e4 AS longitude
FROM payments
"""


def write_batches(directory: Path, batch_count: int) -> list[Path]:
    connection = duckdb.connect()
    connection.execute(_MACROS)
    paths = [directory / f"{index:04}.parquet" for index in range(batch_count)]
    for index, path in enumerate(paths):
        first_row = index * _BATCH_ROW_COUNT
        bounds = {"first_row": first_row, "end_row": first_row + _BATCH_ROW_COUNT}
        connection.sql(_PAYMENTS, params=bounds).write_parquet(str(path))
    return paths


def measure_load(binary: Path, directory: Path, paths: list[Path]) -> dict[str, object]:
    cluster = ("--cluster", directory)
    run_command(binary, "cluster", "start", "--dir", directory, *_CLUSTER_OPTIONS.split())
    try:
        key = ("--key", "merchant,paid_at,transaction_id")
        run_command(binary, "create-table", "payments", "--from", paths[0], *key, *cluster)
        start_time = time.monotonic()
        run_command(binary, "submit", "payments", *paths, *cluster)
        seconds = time.monotonic() - start_time
        time.sleep(_COUNTER_DELAY_SECONDS)
        status = json.loads(run_command(binary, "status", "--json", *cluster))
    finally:
        run_command(binary, "cluster", "stop", "--dir", directory)
    row_count = len(paths) * _BATCH_ROW_COUNT
    return {
        "binary": str(binary),
        "inserts_per_second": round(row_count / seconds),
        **{
            f"{name}_per_insert": round(sum(list_node_counters(status, name)) / row_count, 1)
            for name in ("written_bytes", "read_bytes", "stored_bytes", "cpu_microseconds")
        },
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", type=Path, nargs="+", help="measured in turn")
    parser.add_argument("--batches", type=int, default=30, help="of 100,000 inserts each")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--dir", type=Path, help="the parent of the temporary files")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.dir) as input_directory:
        paths = write_batches(Path(input_directory), arguments.batches)
        for binary in arguments.binaries * arguments.repeats:
            with tempfile.TemporaryDirectory(dir=arguments.dir) as directory:
                print(json.dumps(measure_load(binary, Path(directory), paths)), flush=True)


if __name__ == "__main__":
    main()
