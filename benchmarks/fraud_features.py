"""Times the feature queries of a card-fraud team in a new cluster, and in DuckDB on Parquet.

Both use the cores of this process, so run it under `taskset`. Every answer is compared. Prints one
JSON object per job, with the times of all repetitions and the bytes that the client has received.
"""

import argparse
import contextlib
import dataclasses
import json
import os
import socket
import struct
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import duckdb
import pyarrow as pa

import buftree
from benchmarks.caps import run_command

_TABLE = "payments"
_DAY_COUNT = 130
# Of all rows, the scored hour has 50,000 in 12 million.
_SCORED_DIVISOR = 240
_SCORED_HOUR = f"TIMESTAMP '2027-01-01' + INTERVAL {_DAY_COUNT} DAY"
_END = f"{_SCORED_HOUR} + INTERVAL 1 HOUR"
_TCP_INFO_RECEIVED_BYTES_OFFSET = 128

# Merchants are about Zipf-distributed among 50,000. There are 400,000 cards.
_PAYMENTS = """
CREATE MACRO draw(id, name, count) AS (hash(id || name) % count)::BIGINT;
CREATE TABLE generated AS
WITH ids AS (
    SELECT range AS txn_id, draw(range, 'c', 400000) AS card,
        floor(pow(50000, draw(range, 'm', 1000000) / 1e6))::BIGINT AS merchant_id
    FROM range({row_count} + {scored_count})
)
SELECT merchant_id,
    TIMESTAMP '2027-01-01' + to_microseconds((1e6 * CASE WHEN txn_id < {row_count}
        THEN txn_id / {row_count} * {day_count} * 86400
        ELSE {day_count} * 86400 + (txn_id - {row_count}) / {scored_count} * 3600
        END)::BIGINT) AS ts,
    txn_id, 4000000000000000 + draw(card, 'n', 1000000000000000) AS card_id,
    (draw(txn_id, 'a', 60000) / 100)::DECIMAL(12, 2) AS amount,
    draw(txn_id, 'f', 500) = 0 AS is_fraud,
    ['US', 'US', 'US', 'GB', 'DE', 'BR', 'NG'][1 + draw(card, 'o', 7)] AS country,
    'category_' || draw(merchant_id, 'g', 14) AS category,
    'Merchant ' || left(md5(merchant_id::VARCHAR), 12) AS merchant_name,
    'City ' || left(md5(draw(card, 't', 900)::VARCHAR), 8) AS city,
    left(md5(card || '/' || draw(txn_id, 'd', 2)), 24) AS device_id,
    card % 256 || '.' || draw(card, 'i', 256) || '.' || draw(txn_id, 'p', 256) || '.1' AS address
FROM ids
"""

_TOTALS = {"txn_count": (None, "count"), "total": ("amount", "sum")}
_FEATURES = _TOTALS | {"card_count": ("card_id", "count_distinct")}
_RECENT = f"(FROM payments WHERE ts >= {_END} - INTERVAL 30 DAY)"
_MERCHANTS = f"(SELECT DISTINCT merchant_id FROM payments WHERE ts >= {_SCORED_HOUR})"
_SPANS = ["1 HOUR", "24 HOUR", "720 HOUR"]


@dataclasses.dataclass
class Job:
    name: str
    # Selects the batch.
    batch_query: str
    options: dict[str, Any]
    # Selects the result without op_index.
    peer_query: str


def _create_merchant_job() -> Job:
    features = ", ".join(
        f"{{'txn_count': count(*) {rows}, 'total': sum(amount) {rows},"
        f" 'card_count': count(DISTINCT card_id) {rows}}}"
        for rows in (f"FILTER (ts >= {_END} - INTERVAL {span})" for span in _SPANS)
    )
    starts = ", ".join(f"{_END} - INTERVAL {span}" for span in _SPANS)
    return Job(
        "merchant features",
        f"""SELECT 'range' AS op, merchant_id, unnest([{starts}]) AS ts, {_END} AS end_ts
            FROM {_MERCHANTS} ORDER BY merchant_id, ts DESC""",
        {"aggregates": _FEATURES},
        f"""SELECT unnest(features, recursive := true) FROM (
                SELECT [{features}] AS features FROM {_RECENT} SEMI JOIN {_MERCHANTS}
                USING (merchant_id) GROUP BY merchant_id ORDER BY merchant_id)""",
    )


def _create_transaction_job(span: str, has_distinct: bool) -> Job:
    distinct = ", count(DISTINCT card_id) OVER earlier" if has_distinct else ""
    return Job(
        f"{'features' if has_distinct else 'totals'} of the {span.lower()} before each transaction",
        f"""SELECT 'range' AS op, merchant_id, ts - INTERVAL {span} AS ts, ts AS end_ts
            FROM payments WHERE ts >= {_SCORED_HOUR} ORDER BY txn_id""",
        {"aggregates": _FEATURES if has_distinct else _TOTALS},
        f"""SELECT count(*) OVER earlier, sum(amount) OVER earlier {distinct}
            FROM payments WHERE ts >= {_SCORED_HOUR} - INTERVAL {span}
            WINDOW earlier AS (PARTITION BY merchant_id ORDER BY ts
                RANGE BETWEEN INTERVAL {span} PRECEDING AND INTERVAL 1 MICROSECOND PRECEDING)
            QUALIFY ts >= {_SCORED_HOUR} ORDER BY txn_id""",
    )


def _create_jobs() -> list[Job]:
    return [
        _create_merchant_job(),
        _create_transaction_job("1 HOUR", has_distinct=False),
        _create_transaction_job("1 HOUR", has_distinct=True),
        _create_transaction_job("30 DAY", has_distinct=False),
        _create_transaction_job("30 DAY", has_distinct=True),
        Job(
            "amount and country filter",
            f"""SELECT 'range' AS op, merchant_id, {_END} - INTERVAL 30 DAY AS ts, {_END} AS end_ts
                FROM {_MERCHANTS} ORDER BY merchant_id""",
            {"filters": [("amount", ">", 599), ("country", "in", ["BR", "NG"])]},
            f"""FROM {_RECENT} SEMI JOIN {_MERCHANTS} USING (merchant_id)
                WHERE amount > 599 AND country IN ('BR', 'NG') ORDER BY merchant_id, ts""",
        ),
        Job(
            "last 10 of each merchant",
            f"""SELECT 'range' AS op, merchant_id, 10 AS "limit" FROM {_MERCHANTS} ORDER BY 2""",
            {"descending": True, "columns": ["amount"]},
            f"""SELECT merchant_id, ts, txn_id, amount FROM payments SEMI JOIN {_MERCHANTS}
                USING (merchant_id)
                QUALIFY row_number() OVER (PARTITION BY merchant_id ORDER BY ts DESC) <= 10
                ORDER BY merchant_id, ts DESC""",
        ),
    ]


def _count_received_bytes() -> int:
    """Returns the bytes that the open TCP connections of this process have received."""
    byte_count = 0
    for path in filter(Path.is_socket, Path("/proc/self/fd").iterdir()):
        with (
            contextlib.suppress(OSError),
            socket.fromfd(int(path.name), socket.AF_INET, socket.SOCK_STREAM) as connection,
        ):
            information = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 256)
            byte_count += struct.unpack_from("Q", information, _TCP_INFO_RECEIVED_BYTES_OFFSET)[0]
    return byte_count


def _read_clocks(pids: list[int]) -> tuple[float, float]:
    """Returns the wall time, and the CPU time of this process and of `pids`."""
    statistics = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    tick_count = sum(int(fields[11]) + int(fields[12]) for fields in statistics)
    return time.monotonic(), time.process_time() + tick_count / os.sysconf("SC_CLK_TCK")


@contextlib.contextmanager
def _record_times(pids: list[int], times: dict[str, list[float]]) -> Iterator[None]:
    start_times = _read_clocks(pids)
    yield
    for name, start, end in zip(("wall", "cpu"), start_times, _read_clocks(pids), strict=True):
        times.setdefault(name, []).append(round(end - start, 3))


def _write_payments(peer: duckdb.DuckDBPyConnection, row_count: int, directory: Path) -> list[Path]:
    """Writes one file per day, and creates the view `payments` of them."""
    scored_count = row_count // _SCORED_DIVISOR
    peer.execute(
        _PAYMENTS.format(row_count=row_count, scored_count=scored_count, day_count=_DAY_COUNT)
    )
    paths = [directory / f"{day:03}.parquet" for day in range(_DAY_COUNT + 1)]
    for day, path in enumerate(paths):
        start = f"TIMESTAMP '2027-01-01' + INTERVAL {day} DAY"
        query = f"FROM generated WHERE ts >= {start} AND ts < {start} + INTERVAL 1 DAY"
        peer.sql(query).write_parquet(str(path))
    peer.execute("DROP TABLE generated")
    peer.read_parquet(list(map(str, paths))).create_view("payments")
    return paths


def _measure_job(
    job: Job, client: buftree.Client, peer: duckdb.DuckDBPyConnection, repeat_count: int
) -> dict[str, object]:
    batch = peer.sql(job.batch_query).to_arrow_table()
    pids = [process["pid"] for process in client.get_status()["processes"]]
    seconds: dict[str, list[float]] = {}
    peer_seconds: dict[str, list[float]] = {}
    for _ in range(repeat_count):
        start_bytes = _count_received_bytes()
        with _record_times(pids, seconds):
            result = client.execute(_TABLE, batch, **job.options)
        received_bytes = _count_received_bytes() - start_bytes
        with _record_times([], peer_seconds):
            expected = peer.sql(job.peer_query).to_arrow_table()
        columns = result.drop_columns("op_index")
        if not columns.equals(pa.table(expected.columns, schema=columns.schema)):
            raise AssertionError(f"the result of {job.name!r} differs from DuckDB's")
    return {
        "job": job.name,
        "query_count": batch.num_rows,
        "seconds": seconds,
        "duckdb_seconds": peer_seconds,
        "answer_bytes": result.nbytes,
        "received_bytes": received_bytes,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--rows", type=int, default=12_000_000)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--memory", default="256MiB", help="of each of the 4 nodes")
    parser.add_argument("--settle-seconds", type=float, default=10, help="after the load")
    parser.add_argument("--job", default="", help="runs only the jobs whose names contain this")
    parser.add_argument("--dir", type=Path, help="the parent of the temporary files")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.dir) as name:
        peer = duckdb.connect(config={"threads": len(os.sched_getaffinity(0))})
        paths = _write_payments(peer, arguments.rows, Path(name))
        binary, directory = arguments.binary, Path(name, "cluster")
        shape = ("--nodes", 4, "--memory", arguments.memory)
        run_command(binary, "cluster", "start", "--dir", directory, *shape)
        try:
            source = ("--from", paths[0], "--key", "merchant_id,ts,txn_id")
            run_command(binary, "create-table", _TABLE, *source, "--cluster", directory)
            run_command(binary, "submit", _TABLE, *paths, "--cluster", directory)
            time.sleep(arguments.settle_seconds)
            with buftree.connect(directory) as client:
                for job in _create_jobs():
                    if arguments.job in job.name:
                        figures = _measure_job(job, client, peer, arguments.repeats)
                        print(json.dumps({"rows": arguments.rows} | figures), flush=True)
        finally:
            run_command(binary, "cluster", "stop", "--dir", directory)


if __name__ == "__main__":
    main()
