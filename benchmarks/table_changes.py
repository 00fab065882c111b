"""Times atomic batches, add-column and export --since on a running cluster, beside DuckDB.

    python -m benchmarks.table_changes --cluster DIR --rows 10000 5000000

Prints one JSON line per size, with the seconds of each repetition. Alternatives take turns.
"""

import argparse
import collections
import contextlib
import itertools
import json
import tempfile
import time
import uuid
from collections.abc import Iterator
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa

import buftree

_KEY = ["merchant_id", "ts", "txn_id"]
_INDEX_KEY = ["card_id", "ts", "txn_id"]
_CHANGED_ROW_DIVISOR = 100
_FLUSH_SECONDS = 8


class Measurements:
    def __init__(self) -> None:
        self.values: dict[str, list[float]] = collections.defaultdict(list)

    @contextlib.contextmanager
    def measure_seconds(self, name: str) -> Iterator[None]:
        start_time = time.monotonic()
        yield
        self.values[f"{name}_seconds"].append(round(time.monotonic() - start_time, 4))


def generate_payments(row_count: int) -> pa.Table:
    generator = np.random.default_rng(row_count)
    return pa.table(
        {
            "merchant_id": generator.zipf(1.2, row_count) % 50_000,
            "ts": np.sort(generator.integers(0, 86_400_000_000, row_count)),
            "txn_id": np.arange(row_count),
            "card_id": generator.integers(0, 400_000, row_count),
            "cents": generator.integers(100, 50_000, row_count),
            "note": pa.array(generator.integers(0, 2**60, row_count)).cast(pa.string()),
        }
    )


def export_table(
    client: buftree.Client, table: str, directory: Path, since: str | None = None
) -> tuple[int, int]:
    """Returns the numbers of rows and of bytes written."""
    manifest = client.export_parquet(table, directory / uuid.uuid4().hex, since=since)
    return manifest["row_count"], sum(part["byte_count"] for part in manifest["parts"])


def measure_buftree(
    client: buftree.Client, payments: pa.Table, directory: Path, results: Measurements
) -> None:
    index_rows = payments.drop_columns("note")
    for method in ("separate_batches", "atomic_batch"):
        table, index = (f"{name}_{uuid.uuid4().hex}" for name in ("payments", "by_card"))
        client.create_table(table, payments.schema, _KEY)
        client.create_table(index, index_rows.schema, _INDEX_KEY)
        with results.measure_seconds(method):
            if method == "atomic_batch":
                client.submit_atomic({table: payments, index: index_rows})
            else:
                client.submit(table, payments)
                client.submit(index, index_rows)
        assert export_table(client, index, directory)[0] == len(payments)
        client.drop_table(index)
        if method == "separate_batches":
            client.drop_table(table)

    with results.measure_seconds("create_snapshot"):
        client.create_snapshot(table, "base")
    with results.measure_seconds("add_column"):
        client.add_column(table, pa.field("score", pa.float32()))
    changes = payments.take(np.arange(0, len(payments), _CHANGED_ROW_DIVISOR))
    client.submit(table, changes.append_column("score", [np.ones(len(changes), np.float32)]))
    # Waits until the nodes have applied everything.
    export_table(client, table, directory)
    for name, since, expected in [
        ("full_export", None, payments),
        ("export_since", "base", changes),
    ]:
        with results.measure_seconds(name):
            row_count, byte_count = export_table(client, table, directory, since)
        assert row_count == len(expected)
        results.values[f"{name}_bytes"].append(byte_count)
    client.drop_table(table)


def measure_stored_bytes(client: buftree.Client, payments: pa.Table, results: Measurements) -> None:
    """Compares an added column with one of create_table. Needs a short --flush-interval."""
    generator = np.random.default_rng(1)
    scores = generator.random(len(payments), np.float32)
    field = pa.field("score", pa.float32())
    for null_percent, origin in itertools.product((0, 50), ("created", "added")):
        table = f"payments_{uuid.uuid4().hex}"
        if origin == "added":
            client.create_table(table, payments.schema, _KEY)
            client.add_column(table, field)
        else:
            client.create_table(table, payments.schema.append(field), _KEY)
        column = pa.array(scores, mask=generator.integers(100, size=len(scores)) < null_percent)
        client.submit(table, payments.append_column(field, column))
        time.sleep(_FLUSH_SECONDS)
        (status,) = (item for item in client.get_status()["tables"] if item["table"] == table)
        results.values[f"{origin}_{null_percent}_percent_null_bytes"].append(status["stored_bytes"])
        client.drop_table(table)


def measure_duckdb(payments: pa.Table, directory: Path, results: Measurements) -> None:
    """One copy, in one process, without an order. The earlier version is a copy of the table."""
    with duckdb.connect(directory / "payments.duckdb") as database:
        database.register("rows", payments)
        with results.measure_seconds("duckdb_transaction"):
            database.execute(
                "BEGIN; CREATE TABLE payments AS FROM rows;"
                "CREATE TABLE by_card AS SELECT * EXCLUDE (note) FROM rows; COMMIT"
            )
        database.execute("CREATE TABLE base AS SELECT *, NULL::FLOAT AS score FROM payments")
        with results.measure_seconds("duckdb_add_column"):
            database.execute("ALTER TABLE payments ADD COLUMN score FLOAT")
        database.execute(f"UPDATE payments SET score = 1 WHERE txn_id % {_CHANGED_ROW_DIVISOR} = 0")
        with results.measure_seconds("duckdb_changes"):
            database.execute(
                "COPY (SELECT *, 'insert' AS op FROM (FROM payments EXCEPT FROM base) UNION ALL "
                f"SELECT *, 'delete' FROM base ANTI JOIN payments USING ({', '.join(_KEY)}) "
                f"ORDER BY {', '.join(_KEY)}) TO '{directory}/changes.parquet'"
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", required=True)
    parser.add_argument("--rows", type=int, nargs="+", default=[10_000, 5_000_000])
    parser.add_argument("--repetitions", type=int, default=3)
    parser.add_argument("--stored-bytes", action="store_true", help="also compare sizes on disk")
    arguments = parser.parse_args()
    with buftree.connect(arguments.cluster) as client:
        for row_count in arguments.rows:
            payments, results = generate_payments(row_count), Measurements()
            for _ in range(arguments.repetitions):
                with tempfile.TemporaryDirectory() as directory:
                    measure_buftree(client, payments, Path(directory), results)
                    measure_duckdb(payments, Path(directory), results)
            if arguments.stored_bytes:
                measure_stored_bytes(client, payments, results)
            print(json.dumps({"row_count": row_count, **results.values}), flush=True)


if __name__ == "__main__":
    main()
